# A named secret stayed in clear where its name was one step away

- **Found by:** A model tester of the store connectors (stores-13), in eight forms and two leads. Each left a secret in the collector's files, although the command held its name.
- **Cause and fix:**

  | Form | Cause | Fix |
  |---|---|---|
  | `rate:api_key:{X}` | A brace ended the segment | A hash tag may hold the name or the value |
  | `HGET api_keys X` | Only a hash's values were named by its key | A random field of a hash of tokens, keys or sessions is replaced in commands, replies and pre-images |
  | `"password"=>"X"` | The arrow was no separator, and the text passed for a JSON string | It is read as plain text, with `=>` as a separator |
  | `unnest(api_keys) k` | Lineage knew no table functions | Their columns have the sources of their arguments, and those of `JSON_TABLE` also their paths |
  | `users AS u(a, b, c)` | Nor a table's column list | The catalog names each column by its index. Without it, each counts as a secret |
  | `WITH input AS (SELECT ? AS x)` | Names flowed from columns to aliases, but not back to slots | A slot is a source too, and gets the names that its alias meets |
  | `pgp_sym_encrypt(text, ?)` | A key has no column | The key argument of a cipher or an HMAC is a secret |
  | `json_contains(doc, ?, '$.api_key')` | The path follows the value | It names the value, also in `json_search` and `MEMBER OF` |
  | `arrayFilters: [{old: X}]` | The identifier hid the array's name | The filter is redacted under the array's path. `tokens.$[t]` also names the value that it sets |
  | `session:X` | X had 3 capitals in 22 characters, and a random string needed one in six | Both cases with two groups of digits before letters count too |

- **Wrong guess:** The first `hstore` test passed with the arrow alone, because its value ended in `NULL`. The tester's case still leaked, since its value ended in a quote.
- **Rejected:** Omitting updates with array filters, which loses their races. Naming every unnamed text of a query by its sensitive columns, which replaces constants that a replay sends in clear.
- **Tests:** `SecretsInKeysTest`, `SqlRedactionTest` and `MongoRedactionTest`, which also require that all other values stay. `RedactionDigestTest` has a new digest for the changed rules.
- **Cost:** While older agents run, they keep such keys in clear, so a race with a newer agent on one of them is missed. More statements have their lineage traced, once for each cached plan. That time was not measured.
- **What remains:** A hash's field of under 20 characters, or a UUID, stays. So does the key of a cipher that is the application's own routine, unless its parameter names it.
