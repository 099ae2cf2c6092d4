# The rollback's judge accepts closed gateways

`Rollback` demanded that every group with a leader serves all that is witnessed. Gateways now close when [another group on the same volumes has noticed a rollback](../bugs/other-groups-serve-on-after-a-rollback.md), so seed 8 of `RollbackTest` could not open its share.

The judge accepts that only if every gateway is closed, and `status` names a group that has stopped for a rollback. It still demands that nothing is wrong where no volume was rolled back, and that an open gateway serves all that is witnessed.
