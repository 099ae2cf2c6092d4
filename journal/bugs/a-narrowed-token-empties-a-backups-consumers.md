# A continuous backup whose new token lacks the admin right drops all consumers

Reports: a-narrowed-token-empties-a-backups-consumers, an-operators-session-outlives-its-admin-right. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The backup's token was renewed with `read:*` in place of `admin:*`. The command went on without a word, and a cluster that was restored from its folder had no consumers. Such a session could also still open the shares that a recovery had closed.

**Cause.** A gateway lists only its own consumers to an identity that is no admin. A backup relies on an operator's session to have the admin right, but the gateway checked that only for the session's first token.

**Fix.** It checks every token of such a session, so the command fails as it does when it is started with that token.

**Cost.** None.

**Test.** `AccessTest.anOperatorsSessionEndsWithItsAdminRight`, which failed before the fix.
