# Readers without page redo

## Problem

Analysts need a server of their own that is always fresh, runs 20-minute queries without holding back
vacuum, and reads at earlier LSNs. A stock hot standby offers none of these: it has one version of each
page, so replay must either wait for a query or cancel it.

## Options

Only the last one was built. The others were rejected from reading PostgreSQL's source, unmeasured.

**Stock standby with `hot_standby_feedback`.** A long query bloats the writer, an exclusive lock stalls
replay for every session, and there is no way to read the past.

**Redo catalogs into shared buffers, and read user relations at the snapshot's LSN into private
buffers.** This was the first design. Listing what it needs showed two mechanisms for one job:

- The catalog half keeps every problem of a standby: a redo filter, conflicts between catalog vacuum
  and catalog scans, replayed locks that must cancel instead of wait (but not vacuum's truncation
  lock), and a set of running transactions rebuilt at start.
- Private buffers give 300 sessions 300 cold caches, and parallel workers share nothing.
- `as_of` would pair old rows with current definitions. Each later rewrite, index, constraint and
  partition change would have to be detected, because the planner drops `IS NULL` tests on the strength
  of a `NOT NULL` that was added afterwards.

**Read everything at one LSN for each statement (chosen).** The database at an LSN is what crash
recovery to that LSN would produce, so it is consistent without any lock. Replay shrinks to bookkeeping
and cannot conflict with anything.

## Decisions within it

**Visibility from end LSNs.** A snapshot as a list of running transactions would have to be rebuilt for
each earlier LSN. An array from XID to end LSN answers for every LSN, and subtransactions, prepared
transactions and a start in the middle of them need no special case. The log before the start supplies
the older entries.

**Shared buffers with a version in the tag.** The writer's table of last-written LSNs already bounds each
page's last change, and that bound names a version that all later snapshots can share. Widening the tag
would break the extension ABI and slow the writer. Spare bits in the fork number index an array in error
paths. So the version is added to a hash of the tablespace and database, and replaces both.

**Freshness through the writer's SQL port.** A SQL connection would need a password and a connection slot.
A second port changes every deployment. A quorum read from the log nodes needs no writer, but must handle
unverified nodes, membership changes and WAL that is later truncated. A startup packet with its own code
takes a six-line patch, and the commit path does not change.

**Privileges.** Old catalogs contain old grants, so `as_of` would undo a `REVOKE`. Making the setting
superuser-only shuts out the analysts it is for. Checking only the tables of each query misses a former
superuser, schemas and functions. The reader instead compares all access lists at both LSNs and refuses if
any has narrowed. That is coarse, but errs only toward refusing.

**Cursors that outlive a view.** A stable function in an old cursor read the files that the newer
catalogs named, at the cursor's LSN. With a rewrite in progress there it counted 0 of 2,000 rows, and a
later `NOT NULL`, rename or new child table gave wrong counts with no rewrite at all. Moving the view back
for each `FETCH` would be exact, but a function can fetch while another scan is executing. Failing on any
invalidation would let autovacuum abort cursors. So an invalidation only triggers a comparison of the
relation's catalog rows at both LSNs, and a difference is a serialization failure.

## What it costs

- A function cannot see commits that happen while its statement runs.
- There is no relcache init file, so a connection loads its catalog entries itself.
- A page that changed since it was cached costs a round trip to storage, where a standby would have
  redone it in place.

## Wrong guesses

- The first version marked XIDs 0 to 2 as running at wraparound. They never end, so the array would never
  have been trimmed again. Review found this, and that a long retention period can span more XIDs than 32
  bits can order; history is now limited to 2^30 of them.
- Fifty directed tests passed while a reader could not start in any cluster with a tablespace: a standby
  refuses tablespaces that are plain directories. The randomized feature workload found it at once.
- `CLOSE` and `DEALLOCATE` were exempt from the freshness wait because they read nothing. They do take the
  snapshot of a `REPEATABLE READ` transaction, which was then stale. A test now covers both.
- The comparison of access lists did not err only toward refusing. A policy can read a table, so deleting
  a row removes access with no catalog change at all. `as_of` now needs a grant. A predefined role or a
  function would have needed a migration in every database of an existing cluster; `GRANT SET ON PARAMETER`
  needs none. The setting stays user-settable and each statement checks the grant, because a superuser-only
  setting is checked only at `SET`, and a role that lost the grant could not `RESET` it.
- A `REPEATABLE READ` transaction kept the privileges of its snapshot. Failing it whenever access narrows
  would let any `REVOKE` abort every report, and always using the newest catalogs would give up surviving
  `TRUNCATE`. The comparison now decides only *when* the view moves; PostgreSQL then checks privileges itself.
- A pin renewed every quarter of the retention period protects fresh snapshots, but not one that starts
  near the end of retention. Such a statement now waits for a pin of its own LSN.
- The test for "did this database exist then" read the newest `pg_database` file at the earlier LSN, which
  failed after `VACUUM FULL`. It now takes the file from the relation map of that LSN.
- The first trigger ignored objects that had vanished, and memberships that were new. An independent check then read a
  dropped view and a dropped foreign server in an open transaction, and evaded a restrictive policy.
