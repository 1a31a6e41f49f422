# Pinned builds

## Problem

A rerun used the catalog's current builds, and only a fingerprint decided when it ran. A canary's bug is absent from the current build, so every spurious change of
a fingerprint cleared it. Testers found four such changes: another service's image, a tag that a new worker had not resolved, a worker that started before its controller, and a moved tag.

## Options

None but the last was built.

| Option | Fault |
|---|---|
| Remove each spurious change | Another service's deployment is a real change, and `retry` reruns too |
| Never clear a report while the build of its proof is live | A pushed fix would get no answer until its rollout ends, which the documentation promises |
| Pin every process of a service that ran another build | A race between the canary and the stable image stays open after the canary's promotion |
| Pin each recorded build that was not current at the proof (chosen) | A report is still `fixed` while instances of its then current build run. Their next race reopens and pins it |

An entry without a tag takes the canary as current, until every earlier instance of the stable image has been replaced. So there, any build is pinned while several are live.

Pins first belonged to the last run, which [lost them](bugs/lost-pins.md) in four ways. They now accumulate in the report.

A spurious rerun is now harmless, because it repeats the proof's own builds. The fingerprint's "another image is live" stays for reports that earlier releases stored without pins.
