package dev.hawser.server.store.ledger;

import dev.hawser.kernel.objects.TxId;

/** The part of an id that one process's transactions share. */
record Origin(long owner, long number) {
    static Origin of(TxId id) {
        return new Origin(id.owner(), id.origin());
    }

    TxId idBornAt(long birth) {
        return new TxId(owner, number, birth);
    }
}
