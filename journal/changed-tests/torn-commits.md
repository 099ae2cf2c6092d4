# Both parts of a torn commit are closed

| Test | It demanded | It now demands |
|---|---|---|
| `RecoverTest.aCommitThatOneGroupHasLost...` | The sound group's share serves at once | It is closed, and has its part after `reopen` |
| `RecoverTest.aTornCommitThatItsPartnerHasForgotten...` | The commit is unnamed, and the report admits that | It is named, and both shares are closed |
| `LossCheck` | The shares that lack a part are closed | Also those that have one |
| `LostMoveTest.aSourceThatHasLostAMove...` | The target goes on serving the share | It is not served, as a heartbeat does not say whether the source's loss came before the move |
