# One description for a cluster

## Problem

A production cluster took ten stages and 18 kinds of hand-written file, among them etcd's certificates. Most of their
content repeats a few addresses, and each machine needs a different subset of the secrets.

## Options

| Option | Verdict |
|---|---|
| An Ansible role | A second language, and a dependency that not every operator uses |
| Flags, as for `fogrelay up` | Adding a site would mean repeating the whole command line |
| `fogrelay configure`, from one TOML file | Chosen. The operator writes one file, and runs two commands |

The command knows addresses, ports and which role needs which key. It passes the tables `[origin]`, `[edge]`,
`[scheduler]` and `[viewer_tokens]` on without knowing their keys, and then reads each result with the role's own reader.
A new setting therefore needs no change here, and a misspelled one fails before anything is copied.

The machines' directories have links to the keys, not copies. With copies, a `deploy` after `rotate` would have sent the
old secret back.

## The test

I first put all addresses on one loopback interface. etcd refused its peers, because each connection then comes from its
destination's address, which is not in the client's certificate. Each machine now has a network namespace. The generated
scripts run unchanged, with the real rsync. `ssh`, `systemctl` and `sysctl` are stand-ins, so no real systemd has started
these files.
