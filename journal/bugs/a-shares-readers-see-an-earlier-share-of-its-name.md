# The history shows a share's readers a deleted share of that name

Reports: a review of the documents' caveats. Harm: security. State: fixed.

**Found by** a search of the manual for hazards under default settings.

**How it showed.** `call/7` was deleted, and created again for another ship. The new agent's token, with `read:call/7`, could list all that the former agent had written.

**Cause.** Rights go by names, and the history has every share that has had a name.

**Fix.** A gateway refuses a page that has a deleted share whose name now belongs to a later one, unless the reader has `admin` on that name or a grant with a `*` that matches it. It refuses and does not filter, since a consumer would else skip commits in silence.

To demand `admin` of everybody would stop a billing consumer with `read:call/*` for good, as soon as a name was used again while it lagged. Such a grant is for all shares that ever match it. To refuse every deleted share, also one whose name is still free, would keep a consumer of one share from its last commits.

**Second fix.** That still let the next agent read the old share until the new one was created. Now a deleted share is also refused to a token that was issued after the deletion, which the directory's chronicle dates. A token without `iat` counts from when it was shown, and a deletion that the chronicle has forgotten counts as earlier, unless the page itself has a commit of the share from after the issue. A tester read a share with a token from the deletion's own second, since `iat` is rounded down. A token now counts from the end of its second. An issuer that backdates its tokens still widens the gap by that much.

**Cost.** Such a page takes a question to the directory. A consumer of one share that has renewed its token since the deletion needs a grant with a `*`, or `admin`, for its last commits.

**Test.** `AccessControlTest.theRightToReadAShareDoesNotReachAnEarlierOneOfThatName` and `norOneThatWasDeletedBeforeTheTokenWasIssuedThoughItsNameIsStillFree`.
