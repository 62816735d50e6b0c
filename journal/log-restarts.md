# What a restarted log node may claim

## Problem

Raft and Paxos assume that a disk keeps what was synced. Our nodes can return with an old or empty disk, and a node cannot
tell: a rolled-back disk looks valid. It may have forgotten a vote, an acknowledgement or a lease.

## Options

| Option | Result |
|---|---|
| Trust the disk's log | The model loses a commit with one election, one append and one disk loss (`TrustUnverifiedNodes`) |
| Trust the disk's term | The model loses a commit (`TermFromDisk`), and the simulation finds overlapping leases |
| A new identity after every restart | Safe on paper, but each restart needs a membership change, and a full restart cannot recover. Not built |
| **Terms from the object store; unverified after every restart** | Chosen |

The registry allocates each term to one writer, so a node stores no vote and a vote costs no sync. The commit LSN is not
stored either: a node serves nothing until a writer speaks. The only metadata file is the term history.

Treating every restart as a possible rollback also simplifies recovery. A torn tail and a flipped bit in the last segment
need not be told apart, because cutting acknowledged entries is just another rollback.

The cost is availability. With the writer gone, one node down and another restarted, nothing can prove that the two
reachable nodes hold every commit, so no election happens. `log.trust_unverified_nodes` gains that election. It is off
because it is exactly the first row of the table.

## Traps

- **Two processes in one term.** The launcher hands its term to a background worker, which saves a second registration (a
  GET and a PUT). A launcher that lingered could then verify a restarted node at the *old* log end, although the worker had
  committed more with that node's lost acknowledgements. So after the handover the launcher sends no verification LSN, and
  the worker's ballot outranks it. Found by reasoning, before the simulator existed.
- **Terms that nobody won.** A candidate that registers and then loses leaves a term in the registry that each node adopts
  at its next restart. The incumbent would need an election just when too few nodes are verified. Nodes now pass the
  registered term on in acknowledgements, and the incumbent overtakes it within seconds.
- **A full disk.** A node trims only below the commit LSN, learns that from a writer, and must save the writer's history
  first. With no free block it could never trim. Segments now leave 64 MiB free.

## Membership

The first design was a generation check on every request. Binding the membership to the term was smaller: one compare-and-swap
stores both, so a ballot implies its generation and the term check fences both. A change is two elections in place, joint
and then final. Acknowledgements carry the newest generation only to prompt them. Replacing two of three members without
the joint step loses a commit in the model (`SkipJointMembership`).
