# Tests changed for version 8 of the client wire

**Second reading, in [the ninth check](../runs/0.4.0/checking-the-promises-9.md).** As strict. The hellos are still compared whole, and both neighbours of the spoken versions are refused. Two TypeScript helpers skip the newest version, which `lost-history.test.ts` checks.

Clients now speak versions 7 and 8, so their hellos begin with the newest. No limit, timing or seed has changed.

| Test | Before | Now |
|---|---|---|
| `ConnectionTest`, `ShortcutTest` | The hello is exactly one of version 7 | It is exactly one of versions 7 to 8 |
| `OtherReleaseTest` | Versions 6 and 8 are turned away | Those just below and above the spoken range are, which are 6 and 9 |
| `lost-history.test.ts` | The hello begins with its bookmarks | It begins with the newest version, and then those |
| `routes.test.ts`, `scripted-cluster.ts`, `scripted-gateway.ts` | They read a hello from its first byte | They pass over the version first |

Seeds that leave 2 when divided by 3 have two more processes in each crowd, and so draw differently.

TypeScript's `wire-vectors.test.ts` leaves out the new vectors `askForms` and `formUse`, which that client does not use. A second reader found it as strict as before.
