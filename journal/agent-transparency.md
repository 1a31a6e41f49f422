# No wrappers

## Problem

JDBC proxies broke casts to a driver's class and `getStatement() == statement`. Stream wrappers changed the class of every body, and
`HttpURLConnection.getInputStream()` returned a new object at each call.

## JDBC

| Option | Why not |
|---|---|
| Proxies for result sets and metadata too | Casts still fail |
| Generated subclasses | Drivers construct their own objects |
| Advice before and after each method | Splits each handler in two, with state between them |
| **Advice in place of each method, which calls the method again** | |

A flag on the thread lets the second call, and all of the driver's nested ones, through. The call remembers the driver's outcome, so
an error in the agent can neither replace it nor run a statement twice. A proxy never saw the driver's own queries, such as those for
metadata, and weaving does. They depend on the driver's caches and would make replays diverge, so the caller of `prepareStatement` is checked.

MySQL's multi-host URLs return the driver's own proxies, whose invocation handlers are woven instead. The type cases passed on pgJDBC
42.7, MariaDB Connector/J 2.7, 3.5 and 4.0, and MySQL Connector/J 5.1, 8.0 and 9.7, each MySQL version also with load balancing.

## Streams

The concrete stream classes are woven, and a weak map finds their capture. Overloads that call another must not be woven, or bytes
are captured twice; which ones do was read from the bytecode of JDK 17 and 25.

## References

Checking every reference of a hook's package would turn off hooks that support several versions. The check follows only the advice
that matched, and only the overrides that the installed version declares. It reads class files, because a transformer must not load classes.
Its first version compared descriptors with injected names against the original ones, and turned off three hooks.

We then loaded the classes of 17 library versions. Only kafka-clients 2.8 was refused, for a constructor that replay uses. We added a
reflective call for it, found that the hook already lacked a method in that version, and removed the call again.
