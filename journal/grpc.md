# Unary gRPC as HTTP exchanges

## Problem

Planning, stubs, the outside order, declarations and the oracle all read HTTP exchanges. A second call model would repeat each of them.

## Recording

A unary call is stored as `POST /package.Service/Method` with the HTTP equivalent of its status, so no stored format changed. The
hook sits above the transport, where one implementation covers `grpc-netty` and its shaded copy. The cost is a second
serialization of each message.

The callee's context returns in the trailers. Headers would let `onNext` join the callee, but a server sends nothing of a unary
response before `close`, so the work between `onNext` and `onCompleted` would wrongly look concurrent with every blocking caller.
Holding the message back until the trailers arrive would change the behaviour of a server that never closes.

## Messages

| Option | Verdict |
|---|---|
| Compare bytes | One timestamp makes every call differ from its recording |
| Parse the wire format without a schema | Masks noise, and remains the fallback. But a refusal in an enum is just a number, which the oracle ignores; an omitted zero changes a response's shape; and `password` has no name to redact by |
| Convert to JSON in the agent | Needs a lossless way back for stubs, and costs the service CPU |
| Descriptor sets in the catalog | Configuration for each service, and no help to redaction |
| Bytes, plus names and types from the generated classes in a header | Chosen. The header is built once for each marshaller |

Scanning a whole message for card numbers fails too: the tag of varint field 6 is the character `0`, which lengthens the
number before it. Redaction therefore parses the fields.

## Replay

| Option | Verdict |
|---|---|
| The agent turns calls into HTTP/1.1 and invokes handlers itself | Not built. It would bypass the server's executor, which may be what serializes two requests |
| A gRPC or Netty server in the sandbox host | Not built. Event loops add threads to every quiescence check, and the router must first read a connection's prefix |
| Netty's HTTP/2 codec, driven by the router's blocking threads | Chosen |

A timed-out call is not cancelled at the callee. Cancelling at the timeout step, which comes right after forwarding, would abort
the callee's own calls and hide the late write that production shows. A server counts its deadline from the request's arrival, so
a delayed request and a delayed reset allow this schedule in production.

A failed call gets `UNAVAILABLE` instead of a closed connection, because a channel reconnects on a real timer.
