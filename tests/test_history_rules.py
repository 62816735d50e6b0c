"""Each rule of the history checker accepts a correct history and rejects a violating one."""

from dataclasses import replace

import pytest

from faults.feature_rules import EMPTY_TOTALS, SWITCHOVER_SCENARIO
from faults.history import (
    Copy,
    Delivery,
    Fault,
    FinalState,
    History,
    Incident,
    LogMembers,
    Publication,
    Read,
    Recorder,
    Recovery,
    Revision,
    Ticket,
    UnloggedRead,
    Write,
    load_history,
)
from faults.report import Report
from faults.rules import EXPIRED_SNAPSHOT_ERROR, FINAL_STATE_SOURCES, RULES, check_history
from faults.schema import ACCOUNT_COUNT, COPY_PATHS, INITIAL_BALANCE, LSN_PATH

TOTAL_BALANCE = ACCOUNT_COUNT * INITIAL_BALANCE
WEIGHTED_BALANCE = sum(range(ACCOUNT_COUNT + 1)) * INITIAL_BALANCE
REFUSAL = "57P03: no majority of log nodes is reachable"

# The entries by token. 11 and 22 are concurrent, and 33 updates account 2 after 11 does.
ENTRIES = {
    11: [0, 1, 11, 1, 2, 5, 1, 1],
    22: [1, 1, 22, 0, 0, 0, 0, 0],
    33: [2, 1, 33, 2, 3, 7, 2, 1],
}


def build_write(token, invoked_at, completed_at, **overrides):
    lane, sequence, _, source, target, amount, *_ = ENTRIES.get(token, [3, 1, token, 0, 0, 0])
    write = Write(token, lane, sequence, invoked_at, "plain", source, target, amount, "ok")
    write.commit_sent_at, write.completed_at = invoked_at + 0.1, completed_at
    write.writer, write.writer_start_time, write.wal_lsn = "writer1", "first", 50
    return replace(write, **overrides)


def build_accounts(tokens, account_ids):
    accounts = {account_id: [account_id, INITIAL_BALANCE, 0] for account_id in range(1, 4)}
    for _, _, _, source, target, amount, _, _ in (ENTRIES[token] for token in tokens):
        for account_id, change in [(source, -amount), (target, amount)] if amount else []:
            accounts[account_id][1] += change
            accounts[account_id][2] += 1
    return [accounts.get(index, [index, INITIAL_BALANCE, 0]) for index in account_ids]


def build_read(path, invoked_at, lsn, tokens, duration=0.5):
    accounts = build_accounts(tokens, [1, 2, 3])
    results = {"accounts": accounts}
    if path == "index":
        results["last_entries"] = [ENTRIES[token][:3] for token in tokens]
    else:
        results["lanes"] = [[ENTRIES[token][0], 1, 1, token] for token in tokens]
        results["recent_totals"] = [[len(tokens), sum(tokens)]]
        weighted_change = sum(row[0] * (row[1] - INITIAL_BALANCE) for row in accounts)
        version_sum = sum(row[2] for row in accounts)
        results["account_totals"] = [
            [ACCOUNT_COUNT, TOTAL_BALANCE, WEIGHTED_BALANCE + weighted_change, version_sum]
        ]
    read = Read(f"{path}/{invoked_at}", path, invoked_at, invoked_at, [1, 2, 3], "ok")
    read.server = "writer1"
    return replace(read, completed_at=invoked_at + duration, lsn=lsn, results=results)


def build_final_states(tokens):
    return [
        FinalState(
            source,
            [list(ENTRIES[token]) for token in tokens],
            build_accounts(tokens, range(1, ACCOUNT_COUNT + 1)),
        )
        for source in FINAL_STATE_SOURCES
    ]


@pytest.fixture
def history():
    """The commit order is 11 (LSN 100), 22 (200), 33 (300). All three run from time 10 to 20."""
    return History(
        writes=[build_write(token, 10, 20) for token in ENTRIES],
        reads=[
            build_read("pages", 1, 40, []),
            build_read("index", 12, 100, [11]),
            *(
                build_read(path, 30, 300, [11, 22, 33])
                for path in ("index", "pages", "columnar", "auto")
            ),
            replace(build_read("pages", 31, 300, [11, 22, 33]), server="reader1"),
            replace(
                build_read("pages", 32, 100, [11]),
                server="reader1",
                as_of=100,
                snapshot_requested_at=0,
            ),
            build_read("join", 33, 300, [11, 22, 33]),
        ],
        recoveries=[Recovery(0)],
        final_states=build_final_states([11, 22, 33]),
        publications=[
            Publication(0, 1, "storage1", 1, 100),
            Publication(1, 1, "storage2", 1, 40),
            Publication(0, 2, "storage1", 1, 200),
            Publication(0, 3, "storage2", 2, 200),
        ],
        tickets=[Ticket(1, 10), Ticket(21, 11)],
        deliveries=[Delivery([ENTRIES[token][:3] for token in (11, 11, 22, 33)], 30)],
        revisions=[
            Revision("add_column", "writer1", 1, 10, 20),
            Revision("columnar", "reader1", 0, 15, 25, [7000, 1000]),
            Revision("columnar", "reader1", 1, 26, 27, [7000, 8000]),
        ],
        unlogged_reads=[
            UnloggedRead(0, EMPTY_TOTALS, "first", 1, 2, True),
            UnloggedRead(1, [[7000, 8000], [7000, 8000]], "first", 3, 4, True),
        ],
        log_members=[LogMembers(["log1", "log2", "log3"])],
    )


def add_backup(history, lsn=300, tokens=(11, 22, 33), **overrides):
    history.copies.append(Copy("backup", "nightly", lsn, 25, **overrides))
    fields = {"snapshot_id": "nightly", "snapshot_requested_at": 25, "copy_kind": "backup"}
    for path in COPY_PATHS:
        history.reads.append(replace(build_read(path, 50, lsn, tokens), as_of=lsn, **fields))


def lose_file_of_backup(history):
    add_backup(history)
    history.reads[-1].outcome = "failed"


def read_deleted_backup(history):
    add_backup(history, is_kept=False, deleted_at=40)


def omit_acknowledged_commit_from_backup(history):
    add_backup(history, 100, [11])


def lose_prepared_transaction(history):
    history.writes.append(build_write(44, 40, 41, outcome="unknown", is_prepared=True))


def repeat_sequence_value(history):
    history.tickets.append(Ticket(1, 40))


def skip_decoded_entry(history):
    history.deliveries[0].entries.pop()


def decode_uncommitted_entry(history):
    history.deliveries[0].entries.append([3, 1, 44])


def decode_out_of_order(history):
    history.deliveries[0].entries.reverse()


def read_stale_revision(history):
    history.revisions.append(Revision("pages", "reader1", 0, 30, 31, [7000, 1000]))


def ignore_column_default(history):
    history.revisions.append(Revision("columnar", "reader1", 1, 30, 31, [7000, 2000]))


def restore_old_unlogged_rows(history: History) -> None:
    history.unlogged_reads.append(UnloggedRead(2, [[7000, 8000]] * 2, "second", 7, 8, False))


def empty_unlogged_table_but_not_its_index(history: History) -> None:
    history.unlogged_reads[0].totals = [[0, 0], [7000, 1000]]


def empty_unlogged_table_of_running_writer(history: History) -> None:
    history.unlogged_reads[1].totals = EMPTY_TOTALS


def empty_unlogged_table_in_switchover(history: History) -> None:
    history.faults.append(Fault("terminate", ["writer1"], 5, 6, SWITCHOVER_SCENARIO))
    history.unlogged_reads.append(UnloggedRead(2, EMPTY_TOTALS, "second", 7, 8, True))


def commit_with_two_of_five_nodes(history):
    history.log_members[0].nodes += ["log4", "log5"]
    history.faults.append(Fault("kill", [], 9.5, 25, stopped_nodes=["log3", "log4", "log5"]))


def commit_with_replaced_members(history):
    history.log_members[0].ended_at = 5
    history.log_members.append(LogMembers(["log2", "log3", "log4"], 4))
    history.faults.append(Fault("kill", [], 9.5, 25, stopped_nodes=["log3", "log4"]))


def lose_acknowledged_commit(history):
    history.writes.append(build_write(44, 40, 41))


def keep_failed_commit(history):
    history.writes[1].outcome = "failed"


def store_entry_that_nobody_sent(history):
    del history.writes[1]


def store_different_amount(history):
    history.writes[0].amount = 6


def miss_acknowledged_commit(history):
    history.reads.append(build_read("columnar", 21, 200, [11, 22]))


def miss_commit_that_was_read(history):
    history.reads.append(build_read("columnar", 13, 60, []))


def read_stale_lsn(history):
    history.reads.append(Read("probe", LSN_PATH, 21, 21, outcome="ok", completed_at=22, lsn=50))


def fork_snapshots(history):
    history.reads.append(build_read("index", 12.1, 150, [22]))


def add_commit_at_same_lsn(history):
    history.reads.append(build_read("index", 12.1, 100, [11, 22]))


def change_lsn_in_transaction(history):
    history.reads[2].snapshot_id = history.reads[1].snapshot_id


def read_at_another_lsn_than_requested(history):
    history.reads[7].as_of = 200


def read_later_commit_as_of_earlier_lsn(history):
    history.reads[7].results = history.reads[6].results


def read_update_without_its_predecessor(history):
    history.reads[1] = build_read("index", 12, 100, [33])
    history.reads[7].as_of = history.reads[7].lsn = 300
    history.reads[7].results = history.reads[6].results


def read_commit_without_earlier_acknowledged_one(history):
    history.deliveries[0].entries.insert(0, ENTRIES[22][:3])
    history.writes[1].completed_at = 13
    history.writes[0].commit_sent_at = 14
    history.reads[1].completed_at = 15


def read_commit_above_snapshot_lsn(history):
    history.writes[0].wal_lsn = 100


def read_commit_before_it_was_sent(history):
    history.writes[0].commit_sent_at = 13


def read_two_versions_of_row(history):
    history.reads[0].results["accounts"].append([1, INITIAL_BALANCE, 0])


def read_half_of_transfer(history):
    history.reads[0].results["account_totals"][0][1] -= 5


def read_deleted_row(history):
    history.reads[0].results["recent_totals"] = [[1, 99]]


def read_aborted_attempt(history):
    history.reads[1].results["last_entries"] = [[0, 1, 99]]


def lose_update(history):
    for state in history.final_states:
        state.entries[2][6] = 1


def change_final_balance(history):
    for state in history.final_states:
        state.accounts[500][1] += 1


def duplicate_final_entry(history):
    for state in history.final_states:
        state.entries.append(state.entries[0])


def scan_different_balance(history):
    history.reads[4].results["accounts"][0][1] += 1


def join_row_twice(history):
    history.reads[8].results["account_totals"][0][0] += 1


def acknowledge_on_deposed_writer(history):
    history.writes[0].completed_at = 11
    history.writes[1] = build_write(22, 11.5, 12, writer="writer2", writer_start_time="second")
    history.writes[2].commit_sent_at = 13


def acknowledge_without_majority(history):
    history.faults.append(Fault("kill", ["log1"], 5, 25, stopped_nodes=["log1"]))
    history.faults.append(Fault("partition", ["log2"], 9, 21, dropped_links=[["log2", "writer1"]]))


def acknowledge_during_successive_faults_of_the_same_nodes(history):
    history.faults.append(Fault("kill", [], 9.5, 15, stopped_nodes=["log1", "log2"]))
    history.faults.append(Fault("pause", [], 14, 25, stopped_nodes=["log1", "log2"]))


def run_transaction_after_the_lease_expired(history):
    history.faults.append(Fault("kill", [], 5, 16, stopped_nodes=["log2", "log3"]))
    history.faults.append(Fault("kill", [], 14, 25, stopped_nodes=["log1", "log2"]))


def time_out_without_refusal(history):
    history.faults.append(Fault("kill", [], 40, 80, stopped_nodes=["log1", "log2"]))
    history.writes.append(build_write(44, 41, 46, outcome="unknown", error="no reply within 5 s"))


def refuse_old_snapshot(history, completed_at=6):
    read = Read("old", "columnar", 0, 5, [], "failed", completed_at, "writer1", "first")
    history.reads.append(replace(read, error=f"0A000: the snapshot {EXPIRED_SNAPSHOT_ERROR}"))


def omit_row_from_parquet(history):
    del history.final_states[2].accounts[7]


def omit_final_states(history):
    history.final_states.clear()


def stop_scanning(history):
    del history.reads[4]


def recover_too_late(history):
    history.recoveries.append(Recovery(-200))


def stall_during_tolerable_faults(history):
    history.recoveries.append(Recovery(-200, is_during_faults=True))


def hang_while_another_write_is_refused(history):
    history.faults.append(Fault("kill", [], 40, 80, stopped_nodes=["log1", "log2"]))
    history.writes.append(build_write(44, 41, 79, outcome="failed", error=REFUSAL))
    history.writes.append(build_write(55, 42, 43, outcome="failed", error=REFUSAL))


def refuse_with_internal_error(history):
    history.writes.append(build_write(44, 41, 43, outcome="failed", error="XX000: no majority"))


def publish_lower_covered_lsn(history):
    history.publications.append(Publication(0, 4, "storage2", 2, 100))


def publish_in_former_generation(history):
    history.publications.append(Publication(0, 4, "storage2", 1, 300))


def publish_in_generation_of_other_owner(history):
    history.publications.append(Publication(0, 4, "storage1", 2, 300))


def publish_earlier_sequence_number(history):
    history.publications.append(Publication(0, 2, "storage1", 1, 200))


def crash_node(history):
    history.incidents.append(Incident(5, "log1 exited with -6"))


# The rules that each change violates, exactly.
VIOLATIONS = {
    lose_acknowledged_commit: {"durability"},
    keep_failed_commit: {"provenance"},
    store_entry_that_nobody_sent: {"provenance"},
    store_different_amount: {"provenance"},
    miss_acknowledged_commit: {"freshness"},
    miss_commit_that_was_read: {"freshness"},
    read_stale_lsn: {"lsn_freshness"},
    fork_snapshots: {"snapshot_order"},
    add_commit_at_same_lsn: {"snapshot_order"},
    change_lsn_in_transaction: {"repeatable_reads"},
    read_at_another_lsn_than_requested: {"as_of"},
    read_later_commit_as_of_earlier_lsn: {"snapshot_order", "path_agreement"},
    read_update_without_its_predecessor: {"commit_order"},
    read_commit_without_earlier_acknowledged_one: {"commit_order"},
    read_commit_above_snapshot_lsn: {"commit_order"},
    read_commit_before_it_was_sent: {"commit_order"},
    read_two_versions_of_row: {"snapshot_contents"},
    read_half_of_transfer: {"snapshot_contents"},
    read_deleted_row: {"snapshot_contents"},
    read_aborted_attempt: {"snapshot_contents"},
    lose_update: {"account_versions"},
    change_final_balance: {"account_versions"},
    duplicate_final_entry: {"account_versions"},
    scan_different_balance: {"path_agreement", "snapshot_contents"},
    join_row_twice: {"path_agreement", "snapshot_contents"},
    acknowledge_on_deposed_writer: {"single_writer"},
    acknowledge_without_majority: {"majority"},
    acknowledge_during_successive_faults_of_the_same_nodes: {"majority"},
    run_transaction_after_the_lease_expired: {"lease"},
    time_out_without_refusal: {"refusal"},
    refuse_old_snapshot: {"snapshot_retention"},
    omit_row_from_parquet: {"final_states"},
    omit_final_states: {"final_states"},
    publish_lower_covered_lsn: {"manifest_order"},
    publish_in_former_generation: {"manifest_order"},
    publish_in_generation_of_other_owner: {"manifest_order"},
    publish_earlier_sequence_number: {"manifest_order"},
    stop_scanning: {"progress"},
    recover_too_late: {"progress"},
    stall_during_tolerable_faults: {"availability"},
    hang_while_another_write_is_refused: {"refusal"},
    refuse_with_internal_error: {"refusal"},
    crash_node: {"incidents"},
    lose_file_of_backup: {"copies"},
    read_deleted_backup: {"copies"},
    omit_acknowledged_commit_from_backup: {"freshness"},
    lose_prepared_transaction: {"prepared_transactions"},
    repeat_sequence_value: {"sequences"},
    skip_decoded_entry: {"slots"},
    decode_uncommitted_entry: {"slots"},
    decode_out_of_order: {"slot_order"},
    read_stale_revision: {"schema_changes"},
    ignore_column_default: {"schema_changes"},
    restore_old_unlogged_rows: {"unlogged_tables"},
    empty_unlogged_table_but_not_its_index: {"unlogged_tables"},
    empty_unlogged_table_of_running_writer: {"unlogged_tables"},
    empty_unlogged_table_in_switchover: {"unlogged_tables"},
    commit_with_two_of_five_nodes: {"majority"},
    commit_with_replaced_members: {"majority"},
}


def test_correct_history_passes(history):
    assert check_history(history) == {}


@pytest.mark.parametrize("change_history", VIOLATIONS)
def test_violation_is_reported(history, change_history):
    change_history(history)
    assert set(check_history(history)) == VIOLATIONS[change_history]


def test_every_rule_has_a_violating_history():
    assert set().union(*VIOLATIONS.values()) == set(RULES)


def test_unknown_outcome_may_commit_or_not(history):
    history.writes[1].outcome = "unknown"
    history.writes.append(build_write(44, 40, 41, outcome="unknown"))
    assert check_history(history) == {}


def test_commit_sent_before_a_fault_may_be_acknowledged_during_it(history):
    history.faults.append(Fault("kill", [], 11, 25, stopped_nodes=["log1", "log2"]))
    history.writes[2] = build_write(33, 11, 12, writer="writer2", writer_start_time="second")
    history.writes[2].commit_sent_at = 10.9
    assert check_history(history) == {}


def test_snapshot_of_a_deposed_writer_may_be_refused(history):
    refuse_old_snapshot(history, completed_at=40)
    assert check_history(history) == {}


def test_crash_may_empty_an_unlogged_table(history: History) -> None:
    empty_unlogged_table_in_switchover(history)
    history.faults.append(Fault("kill", ["writer2"], 6.2, 6.5, "combine_faults"))
    assert check_history(history) == {}


def test_power_loss_of_the_store_may_undo_a_manifest(history):
    history.faults.append(Fault("power_loss", ["store"], 5, 6))
    publish_earlier_sequence_number(history)
    assert check_history(history) == {}


def test_majority_may_be_reached_one_node_at_a_time(history):
    history.faults.append(Fault("kill", [], 9.5, 16, stopped_nodes=["log2", "log3"]))
    history.faults.append(Fault("kill", [], 14, 25, stopped_nodes=["log1", "log2"]))
    assert check_history(history) == {}


def test_cutting_off_the_standby_leaves_the_writer_its_majority(history):
    links = [["writer2", name] for name in ("log1", "log2", "log3")]
    history.faults.append(Fault("partition", ["writer2"], 5, 80, dropped_links=links))
    assert check_history(history) == {}


def test_report_measures_refusal_and_failover(history):
    time_out_without_refusal(history)
    history.writes.append(build_write(55, 42, 43, outcome="failed", error=REFUSAL))
    history.faults.append(Fault("pause", ["writer2"], 18, 19, scenario="replace_writer"))
    report = Report()
    report.add_history("example", history)
    assert report.durations["first refusal without a majority"] == [3]
    assert report.durations["writer failover"] == [2]
    assert report.format_text().endswith("2 faults, 0 violations")


def test_operation_without_completion_is_unknown(tmp_path):
    recorder = Recorder(tmp_path, "client")
    for record in (Write(11, 0, 1, 10), build_write(11, 10, 20), Write(22, 1, 1, 30)):
        recorder.append(record)
    assert [write.outcome for write in load_history(tmp_path).writes] == ["ok", "unknown"]
