# A reader who had only the manual

## Problem

The manual had been rewritten by those who knew the code, so they could not tell whether it suffices for someone who does
not.

## Method

The reader was a language model, not a person. It had seen neither the source nor the journal, although its task had
named a few terms, such as the ladder and the forecast. The same model made the corrections below, and no second reader
has checked them.

At `5f17f50` it read the README and the operators' guides, and worked with a built program in network namespaces:

- It followed steps 2 to 4 of the tutorial, with the native player in a second namespace. It did not run `make demo` or
  open a browser.
- It deployed `examples/deployment` on six namespaces: three origins with etcd, two sites and the enrolment service. It then
  sent a stream, played it, and enrolled 24 fog nodes. There was no SSH or systemd, so it copied the generated directories
  itself, and ran the commands that it found in the unit files.

Every command of the manual worked as written, and no chunk was skipped.

## Its explanation of admission

It wrote this before it saw any code:

> A player asks several edges at once, and any of them may admit it. An edge does so only when no admitted viewer in the
> cluster lacks stripes or has been pushed below the rendition that it was admitted to, and when its own bandwidth would
> still suffice in the worst planned case. That case is: the feeds of its fog nodes, what it sends directly, the repairs,
> 5% of the fog nodes failing, and one whole stream for the newcomer. The edge does not count fog slots. I infer that,
> once the fog nodes are full, each new viewer needs direct stripes, and that these fill the edge until it stops. The
> viewer then has a lease, with which it gets fog nodes from a scheduler, and keeps its admission through 15 s of silence.

Compared with `Ledger`, `AdmissionPolicy` and `JoinQueue`, that is correct but incomplete. The central point, that a full
fog stops admissions only by filling the edges, was an inference that no page confirmed. The explanation also lacks the
order of the queue and the two limits on viewers without fog nodes, of which the manual had only a hint. While slots are
idle, a join needs somewhat less than a whole stream, which the manual still omits as a detail.

## What confused it

| Confusion | Correction |
|---|---|
| The section on admission never mentioned slots, so it was unclear what happens when the fog nodes are full. | The section now starts with that, and lists the order of the queue. |
| "During a power cut, a waiting viewer can still replace one who leaves" had no stated reason. | It is a paragraph that says which condition fails, and what the exception is. |
| *Slot*, *lease* and *ticket* were used before they were explained. The glossary lacked *supply*, *power cut*, *extra stripe*, *lowered*, *forecast* and *planning rate*. | They are defined at their first use, or in the glossary. |
| The manual says to always declare the buffer, but the example did not. `status` showed "planned for 4545 kbps" for a stream of 4,000. | The example has `buffer_kbit`. Whoever had copied it lost 12% of the capacity. |
| `status` printed "4128 of 4000 kbps declared" for the tutorial's own encoder, which reads like a violation. | The line separates the current rate from the declaration, and the runbook explains it. |
| `fogrelay up` said that the cluster is ready, and `status` then listed three problems. | The tutorial and the deployment guide say that edges are not ready before the stream arrives. |
| `plan` printed "305 fog nodes" as a remedy, and the manual called that "how many more". It is the total. | Both say so. |
| `plan` gave one limit, and another "with MPEG-TS input", although all input is MPEG-TS. | The second line says that packing raises the first limit. |
| The deployment guide sends `match.ts`, which no earlier step creates, and its steps did not use the generated `fog.toml`. | Both are explained. |

## Files as people save them

A scenario, the deployment description, and the files of the origin, edge, scheduler, packager, enrolment service, fog
node, player and operator were each rewritten in 24 to 26 ways, as in [first-use](first-use.md#files-as-people-save-them).
No variant crashed a reader, and each rejection named its cause. For the scenario and the deployment description, we also
compared the output, and found no misreading.
