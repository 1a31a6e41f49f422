# Three kinds of gRPC values were recorded without their names

- **Found by** the tester of the messaging connectors, a model (messaging-9 to 11).

| Case | Cause | Fix |
|---|---|---|
| `grpc-enum-label` | An enum was visited as a number, and a constant of value 0 not at all | Each enum's constant is announced before the fields. In a field such as `type`, it names the message's `value` |
| `grpc-message-metadata` | Only a status's details had a schema | A key that is a loaded type's name gives the schema. A message under another key with a dot has all texts replaced |
| `grpc-newer-field` | A field that the callee's schema lacks was named by its number | All its texts and long numbers are replaced. This also covers a proto2 extension that loads late (part of S1) |

- **Wrong guess.** An enum first named all siblings, as a text label does. With a default constant such as `PASSWORD`, that replaced the account id of every message.
  Likewise, the entry does not remember an unknown field's value, which may repeat an id that the service uses as a key.
- **The cases' marker.** They wait for a clear marker in the field `value` of a message without a type, which is byte for byte their sample `defaultenum`. No right fix passes that, so they were run with the marker in the field `name`.
- **Cost.** A proxy that forwards an unknown field replays a token for it.
- **Still open.** A message in metadata under a custom key has no field names.
- **Test.** `ProtobufMessagesTest`.
