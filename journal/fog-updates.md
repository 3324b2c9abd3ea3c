# Signed updates of fog nodes

## Problem

A box that no ISP manages kept its version forever, and a change of protocol would strand it. But an updater can stop the whole fleet at once.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who decides on a rollback | The installed program, as the node's parent process | A start counter and `exec`, as boot loaders have it. It needs no second process, but it depends on a service manager, misses a hang, and lets a bad version break the updater |
| Where the stage is stored | A signed static file | A control. It would put code execution into the hands of each operator's credential, and a node of an earlier protocol could not read it |
| Which key signs | A key of its own, which the box's owner configures | The enrolment secret, which is on a public server |
| Which nodes a stage has | The node id times the golden ratio, modulo 1 | A hash: 10% of 30 nodes would be 0 to 7. The id modulo 100: ids issued by ISP would still spread, but a range of 30 would have 0 or 10 |
| What identifies a version | The program's SHA-256 | A version number, which two builds can share, and which would make undoing an update a special case |
| Expiry of a manifest | None | Routers boot with a wrong date, and a box that was off for a month must still update. The cost is that a halt can be withheld |

The parent is never updated. So the manifest ignores unknown keys, and every later program must keep the status lines `fleet_state` and `fog_registered`,
the variable `FOGRELAY_SUPERVISED`, and state files that the earlier program can read.

## What "ready" means

An update happens while the fleet idles, when no node can be `ready`. Our first design took `connecting` for a failure. But a woken fleet is `connecting`
until the encoders start, so every updated node would have rolled back just before kickoff. A node that a scheduler lists now counts as working. A program stays on trial
until it has received a stream, and only then becomes the target of later rollbacks.

The node reads the manifest again after its download, so a halt also stops the downloads that are under way.

## Tests

`test_fog_updates.py` runs 30 real nodes through 10%, a halt and 100%. Another 30 get a program that aborts, one that hangs, an older manifest, another key's signature,
a truncated file, and SIGKILL during the download and at the restart. SIGKILL loses no unsynced write, so the unit tests plant the files that a power cut could leave.

Not covered: a version that starts well and forwards badly. Only the stages protect against that.

## A download that outlived its supervisor

In one of three runs of CI, a node did not start again after the test killed its supervisor during an update. Its log was lost, so the cause is inferred from the code. A download runs in a
child, which inherits the supervisor's file lock and asks to be killed with its parent. If the parent died between `fork` and that request, the child lived on without a timeout, and the next supervisor
could not get the lock. The child now checks that its parent still exists. The window is too short for a deterministic test. A later run killed supervisors 451 times as soon as they had
a download's child, and each next start succeeded. It was not repeated without the check, so the cause remains inferred.
