# A client of 0.4.0 misreads a doubt over very many shares

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** The built TypeScript client of 0.4.0 was given such a doubt in one share, and the commit inside a fresh copy of another, by a scripted gateway. It published a snapshot with both. It was not run on real servers.

**Cause.** [Such a doubt](parking-a-wide-commit-kills-its-leaders.md) names only its lowest and highest share, and that client takes the two for the whole list.

**Fix.** A client uses the list only after a catch-up, and only for its open shares. So for an old client, the gateway ends each catch-up by storing every wide doubt again, with the open shares that lie within its bounds. Given that section, the same client held its view back. Rewriting a doubt once, as it passes, would not do: it would lack the shares that are opened later, and a resumed session never sees it pass.

**Cost.** Only for clients of 0.4.0. Each frame notes the windows of the session's shares, and each catch-up walks their tails. A watcher gets the net change of a share whose doubt is stored again.

**Test.** `WideDoubtsTest` went with the wire of 0.4.0. "Half a commit that came inside a copy is not shown", in `frames.test.ts`, now has a wide doubt too.
