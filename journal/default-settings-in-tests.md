# Tests with the default settings

An audit of d61702b listed defaults that no test ran. These runs were added beside the existing ones, which are unchanged.

| Default | Run | Result |
|---|---|---|
| The writer's disk cache | The regression and isolation suites, and four rounds of the differential test. The cache receives pages only once shared buffers are full, so these have 4 MB of them, and assert cache hits | Five passes of each on an overloaded machine |
| `--extended`, `--upgrade`, and repair with its 45 s delay | `tests/test_history_extended.py` | Four passes, and one before it had repair. Each took about 11 minutes at a load average above 100 |
| A pin's ten minutes | `python -m faults OUTPUT --runs 1 --first-seed 301 --extended --scenarios outlast_reader_pin --scenario-count 1`, once | 70,350 commits and no violation. Garbage collection resumed, and all ten reads of the old snapshots were exact |

The pin's scenario had filled the store's 2 GiB disk, so that disk has 16 GiB in it. It is not in CI, because of its time and memory.

With default repair, the run has no spare log node. The rule on majorities needs the log's members at each moment, and the nemesis records only the changes that it makes itself.
So only `--repair`, with a 15 s delay, replaces a log member.

Still without a test: seven days of retention, a 30 s `storage.flush_interval` under random faults, and the size limits of 16 and 64 GB.
