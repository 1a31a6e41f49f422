# `emitters watch` never retired a pod whose name another namespace had

- **Found:** by a model tester, against a mock API server. The emitter stayed silent, and races on its keys `incomplete`.
- **Cause:** An instance id has no namespace, so every pod of that name needed evidence of its end.
- **Options:** Ignoring every pod that does not mention the agent could retire a running emitter, because an image can add the agent by itself.
- **Fix:** Such a pod is ignored only beside one that declares the emitter's service. Two namespaces that both run the agent under one pod name still need evidence for both.
- **Test:** `EndedEmitterFinderTest.namesakeWithoutTheAgentIsIgnoredOnlyBesideAPodOfTheService`.
