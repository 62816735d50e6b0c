"""PostgreSQL's core regression suite, with columnar scans wherever they are possible.

Plans and the order of result rows may differ from the expected output. Any other difference must be
in a statement that regression_exceptions/columnar.toml lists with its cause.
"""

import difflib
import re
import tomllib

import pytest

from harness.suites import EXCEPTIONS_DIRECTORY, REGRESSION_DRIVER, copy_suite, run_suite

EXCEPTIONS = tomllib.loads((EXCEPTIONS_DIRECTORY / "columnar.toml").read_text())["exception"]
# A result in psql's aligned format: the header, a separator, the rows and their count.
TABLE_PATTERN = re.compile(r"^(.*)\n-[-+]*\n((?:(?!-[-+]*$).*\n)*?)(\(\d+ rows?\))$", flags=re.M)
NOTICES_PATTERN = re.compile(r"^(NOTICE: .*\n)+", flags=re.M)
# Consecutive notices of row triggers with one timing.
TRIGGERS_PATTERN = re.compile(
    r"^NOTICE:  (\w+) \w+ ROW .*\n(NOTICE:  \1 \w+ ROW .*\n)+", flags=re.M
)
MIN_COLUMNAR_PLAN_COUNT = 200
CLUSTER_OPTIONS = {
    # With one node, one stripe for each table and no compaction, the order of rows is reproducible.
    # Windows, array_agg, LIMIT and notices depend on it.
    "one_node": [
        "--scan-nodes=1",
        "--config=scan.compaction_interval=1h",
        "--config=shard_map.blocks_per_stripe=4096",
    ],
    # The tables of a join are on different nodes, and their rows move between segments.
    "three_nodes": [
        "--scan-nodes=3",
        "--config=scan.placement=fan_out",
        "--config=scan.compaction_interval=50ms",
        "--config=shard_map.blocks_per_stripe=512",
    ],
}


def normalize_table(table_match):
    """Sorts the rows, and removes the padding, which depends on the other rows."""
    header, body, footer = table_match.groups()
    if header.strip() == "QUERY PLAN" or re.fullmatch(r" *explain_\w+ *", header):
        return "(plan)"
    header, *rows = (re.sub(" +", " ", line).strip() for line in [header, *body.splitlines()])
    return "\n".join(f"\t{line}" for line in [header, *sorted(rows), footer])


def list_differences(expected, actual):
    """Returns each changed part of the output, with the statement text that precedes it."""
    old, new = (TABLE_PATTERN.sub(normalize_table, text).split("\n") for text in (expected, actual))
    differences = []
    for group in difflib.SequenceMatcher(None, old, new).get_grouped_opcodes(0):
        start, end = group[0][1], group[-1][2]
        statement_end = start
        while statement_end > 0 and not re.search(r";\s*(--.*)?$", old[statement_end - 1]):
            statement_end -= 1
        statement_start = statement_end - 1
        while statement_start > 0 and not re.search(r";$|^\t\(|^$", old[statement_start - 1]):
            statement_start -= 1
        changes = [f"-{line}" for line in old[start:end]]
        changes += [f"+{line}" for line in new[group[0][3] : group[-1][4]]]
        differences.append(
            (" ".join(" ".join(old[statement_start:statement_end]).split()), changes)
        )
    return differences


def read_output(path, layout):
    def sort_notices(notices_match):
        return "".join(sorted(notices_match[0].splitlines(keepends=True)))

    text = path.read_text(errors="replace")
    if path.stem == "merge":
        # MERGE changes rows in the order of the target's pages, not in that of a hash join.
        text = TRIGGERS_PATTERN.sub(sort_notices, text)
    return text if layout == "one_node" else NOTICES_PATTERN.sub(sort_notices, text)


def is_exempt(entry, name, statement, changes):
    return (
        name in entry["tests"]
        and re.search(entry["tests"][name], statement)
        and all(re.match(entry.get("lines", ""), line) for line in changes)
    )


def list_unexpected_differences(directory, name, layout):
    """Compares with the closest of the test's alternative expected outputs."""
    actual = read_output(directory / "results" / f"{name}.out", layout)
    entries = [entry for entry in EXCEPTIONS if entry.get("layout", layout) == layout]
    paths = [*directory.glob(f"expected/{name}.out"), *directory.glob(f"expected/{name}_[0-9].out")]
    alternatives = (list_differences(read_output(path, layout), actual) for path in paths)
    return [
        f"{name}: {statement}\n" + "\n".join(changes[:12])
        for statement, changes in min(alternatives, key=lambda found: len(str(found)))
        if not any(is_exempt(entry, name, statement, changes) for entry in entries)
    ]


@pytest.mark.parametrize("layout", CLUSTER_OPTIONS)
def test_regression_suite_with_columnar_scans(start_cluster, layout):
    cluster = start_cluster(
        "--set=max_prepared_transactions=10",
        "--set=lakeshared.columnar=prefer",
        # A loaded machine can stall all nodes for longer than the default.
        "--config=log.lease=20s",
        *CLUSTER_OPTIONS[layout],
    )
    with copy_suite(REGRESSION_DRIVER.parent) as directory:
        lines = re.findall(r"^test: (.*)", (directory / "parallel_schedule").read_text(), re.M)
        arguments = ["--schedule=parallel_schedule", f"--dlpath={directory}"]
        names = run_suite(cluster, REGRESSION_DRIVER, directory, arguments, " ".join(lines).split())
        differences = [
            text for name in names for text in list_unexpected_differences(directory, name, layout)
        ]
        output = (directory / "regression.diffs").read_text(errors="replace")
    assert not differences, "\n\n".join(differences)
    assert output.count("ColumnarScan") >= MIN_COLUMNAR_PLAN_COUNT


def test_only_plans_and_row_order_are_ignored():
    def format_output(header, *rows):
        return "\n".join(["SELECT a", "FROM t;", header, "---", *rows, f"({len(rows)} rows)", ""])

    expected = format_output(" a ", " 1", " 2")
    assert list_differences(expected, format_output(" a ", " 2", " 1")) == []
    changed = list_differences(expected, format_output(" a ", " 1", " 3"))
    assert changed == [("SELECT a FROM t;", ["-\t2", "+\t3"])]
    assert list_differences(expected, format_output(" a ", " 1", " 2", " 2"))
    assert list_differences(expected, "SELECT a\nFROM t;\nERROR:  failed\n")
    plans = [format_output(" QUERY PLAN ", node) for node in ("Seq Scan", "Custom Scan")]
    assert list_differences(*plans) == []
