# A fix behind a switch in Redis stayed confirmed

- **Found by:** the case `entityvalue`, whose fix locks unless `locking:ID` is `off`. Production holds `on`.
- **Cause:** The search at compared values was built for unrecorded columns, but also received the absent Redis key. It stored `off`, which brings the race back, before production's own results were consulted.
- **Choice:** Keeping that doubt is sound, because such an entity would race. But every fix with a switch would then stay open for good. A Redis read, unlike a column, already needs production's results, so those decide.
- **Revised:** That gave a wrong `fixed` for an exempt entity that no example shows. Production's results now decide only a key without an id, of which they show the one value (`globalvalue`).
  A key that each entity has gets the compared values too, like a column, so `entityvalue` stays open, with a reason that names the value. Its owner deletes the report if no entity has it.
- **Lookups** (C6): `multivalue` tests its switch with `List.contains`. Each element of a lookup has a site of its own, so a probe's value looked like another comparison and not like a changed one. The sought word of such a comparison is now tried too (`DecidingValuesTest`).
- **Open:** `entityhash` looks for a field of an absent hash with `Map.containsKey`, which records no comparison, so it still becomes `fixed` (`open/hash-setting`).
- **Test:** The group `cleared/weak-settings`, whose four wrong fixes hold `off` in production.
