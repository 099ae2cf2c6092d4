# Revoking when it is needed

**Status: current.**

[Revocations live in the directory](revoking.md). Three trials showed when that is not enough: [the directory is down](../../bugs/revoke-is-refused-while-the-token-commits.md), [the subject is opaque](../../bugs/revoking-a-user-name-revokes-nobody.md), and [the cluster is restored](../../bugs/a-restore-serves-tokens-revoked-after-the-backup.md).

## Without the directory

| Option | Why not |
|---|---|
| Gateways stop serving tokens while the directory is down | Shares must work without it |
| Log revocations in the data groups too | A gateway would need every group, and the operator one that works |
| Only the gateway that is told enforces it | The thief's client moves to the next gateway by itself |
| **Every server holds it, and passes it on** | Chosen |

Refusals need no agreement: their union is right in any order. A server sends what it holds to all others twice a second, until its copy of the directory has it. That needs no acknowledgements, and reaches a server that was down. It holds at most 256, so that this stays small.

The hard part is letting a subject back in. A server that was down with a held revocation comes back after the operator has lifted it, and must not order it again. A paused gateway that reads the order late is the same case.

- Ids of recorded revocations in the directory would be exact, but need a new stored part that only grows.
- The directory's version at the time of the order fails the wrong way: a gateway with an old copy would take a new revocation for a lifted one, and drop it.
- **The time of day at which the operator gave it** needs nothing stored. Lifting is `--issued-before now`, so the directory then refuses all tokens issued until a later moment. A held revocation is spent once the directory refuses all tokens that existed when it was given. Both times are from operators' clocks. If those disagree, the tokens that the operator had in mind are refused all the same.

Our first plan moved the time of an order past any lift that the gateway knew of, against clocks that disagree. That would have made every late copy of an old order look new.

A server orders a held revocation with a ticket on the operators' subject. So its order lapses if a lift has been decided since its copy, and twenty servers that try at once record it once.

A lost directory often ends in `hawser recover`, which moves every file of a folder aside. Our first version lost the held revocations there. A sealed folder now carries them, and the new cluster's first directory has them.

The command fails while the directory is down, though every gateway may enforce the revocation. Success means "recorded, and in force everywhere", and the failure's text says what holds.

## Opaque subjects

A setting for the identity's claim would help only those who find it, and would change who owns transaction ids. Worse, a user name can often be chosen by its bearer, and must not give rights. But it may safely take them away. So a revocation matches six usual claims, and the identity stays `sub`. The command prints the identities that it has hit, since revoking one of those survives a change of name.

Some tokens have no readable name at all, and names get misspelt. Only the count of ended sessions shows that. With none, the revocation is recorded and the command exits with 3. That also alarms whoever revokes somebody who is offline. Remembering every name that a gateway has seen would make that rarer, but not after a restart, and we left it out.

## After a restore

The revocations since the backup are lost, so only refusing every older token is safe. The operator's own token is older too, and a restore that locks its operator out helps nobody. So the order spares that one token, by its fingerprint.

We first gave it a kind of its own. `FormatsTest` then demanded a new format of backups, and the commands of 0.5.0 could not have backed up a restored cluster. It is now a fingerprint that no token can have, `all but` and the spared one, which older releases carry and ignore.

A token without `iat` counts as old for ever. `hawser revoke --all --issued-before never` is the way out for an issuer that cannot add it.
