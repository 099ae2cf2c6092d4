# Both parts of a torn commit are closed

| Test | It demanded | It now demands |
|---|---|---|
| `RecoverTest.aCommitThatOneGroupHasLost...` | The sound group's share serves at once | It is closed, and has its part after `reopen` |
| `RecoverTest.aTornCommitThatItsPartnerHasForgotten...` | The commit is unnamed, and the report admits that | It is named, and both shares are closed |
| `LossCheck` | The shares that lack a part are closed | Also those that have one |
| `LostMoveTest.aSourceThatHasLostAMove...` | The target goes on serving the share | It is not served, as a heartbeat does not say whether the source's loss came before the move |

**Checked by somebody else.** The first and third are stricter than before. The second was not as strict: it left no test that demands the report's admission of unnamed tears. `RecoverTest.aTornCommitThatWasForgottenBeforeACheckpoint...` now does.
The fourth gives up a demand of availability on purpose: a share whose target has all its commits used to be served, and is now closed until the recovery. Its new assertion looks only at a new client, for 3 s.
