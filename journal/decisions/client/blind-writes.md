# Checking blind writes

**Status: current.** [two-rules-for-unknown-fields](two-rules-for-unknown-fields.md) adds the leader's guard for unknown fields. Clients of 0.4.0 are no longer served ([leaving-old-versions](../cluster/leaving-old-versions.md)).

## The problem

A blind write must have its map's type of key, and must not destroy what its program cannot see. Only the client knows the types, and only the leader knows the present state. A client that checked alone was wrong about what it had not fetched, and about all that was written after its snapshot.

## What was chosen

**The client answers for its snapshot, and the leader for what came after.**

In an open share the client looks at its copy. In one that is not open, a Java run assumes that the object hides nothing and that its type of key is right, and goes on. When the body has returned, the keys are fetched, [many at once](../../bugs/scattered-blind-puts-miss-their-deadline.md). Only a wrong assumption makes the body run again, on the same snapshot. These fetches are no reads, so updates of a busy object still do not conflict.

The leader denies a write as a conflict in three cases:

- It is the first to its map or set, and a key of another type or form has been written since its snapshot.
- It patches an object that has been written since its snapshot, and one of its values looks like a stored one without its digits or scale. In a put, a default in place of a stored null counts too.
- It replaces such an object or some of its fields, and one of its values looks like a stored one without its type.

A fetch that finds a collection empty waits for a prepared attempt that could still fill it at or before the snapshot. Neither side would see that one otherwise.

Where the bytes do not show a program's type, the attempt declares it: the form of its keys, if they are records or dates, and the fields in which a large whole number is a `float`. A declaration travels as a guard that no object breaks. It is left out before the cluster has version 9, and if it would take the attempt over a limit. A gateway tells its sessions of the switch, so nobody has to connect again.

| Other option | Why not |
|---|---|
| Fetch before each write | A thousand puts would take a thousand round trips in a row, and a put under a fresh key would never commit over a slow link |
| Count the key as read | Blind updates would conflict |
| The leader refuses any second type of key | A backup of a map that got two types in 0.4.0 could not be restored, and a new reason needs a new protocol |
| The leader refuses any narrower value | It cannot tell a copy from a new value, so a right write would be denied for ever |

A client of 0.4.0 gains from the rules that need no declaration, but can still write with a type of key that it checked before the map was refilled.
