# Different decisions that looked like echoes

- **How it showed:** An independent test added `gift: false` and `express: true` to the request of a correct deep checkout, and got a `high` report. Four more variants did too: ranks 1 and 2 beside a request with those numbers,
  the codes `A0000` and `B1001`, and two messages that contain an id.
- **Cause:** To compare two actors' replies, a slice blanked each value that equalled *any* value of the request, or had a digit. `{"ok":true}` and `{"ok":false}` were then one decision, and the deciding service stayed a stub.
- **Options:** Exempting flags, 0 and 1 leaves the ranks and the codes. Blanking nothing makes every pair of replies differ, so that all callers run.
- **Fix:** A value is an echo only under the same field name, or if it looks like an id. Numbers, times and hexadecimal ids are removed word by word. The one use in which a *difference* permits a cut keeps the coarse comparison.
- **Test:** `ResponseShapesTest`, which failed before the fix, and the group `sliced/replies`.
