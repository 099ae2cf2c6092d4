# Applications see shares while an import or a restore fills them

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reader of the hazards that the manual called limits.

**How it showed.** A half-filled share looked whole, for ever if the command had crashed. A restored share brought back a container that had moved to another.

**Cause.** Both commands wrote into open shares, in many commits.

**Fix.** [They create their shares closed](../decisions/cli/closed-shares.md). A share in use gets one commit, and a restored one waits for an operator.

**Cost.** Feeds and indexes that cover a closed share wait. A large import into a share in use needs `--in-steps`.

**Test.** `ClosedSharesTest`.
