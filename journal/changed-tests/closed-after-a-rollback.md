# The rollback's judge accepts closed gateways

`Rollback` demanded that every group with a leader serves all that is witnessed. Gateways now close when [another group on the same volumes has noticed a rollback](../bugs/other-groups-serve-on-after-a-rollback.md), so seed 8 of `RollbackTest` could not open its share.

The judge accepts that only if every gateway is closed, and `status` names a group that has stopped for a rollback. It still demands that nothing is wrong where no volume was rolled back, and that an open gateway serves all that is witnessed.

**Review.** A second person found it as strict about losses, but weaker in two ways: it took the gateways' word that they were closed, and it accepted their closing though the stopped group shared no volume with another. It now demands that an open fails, and that such a volume exists.
