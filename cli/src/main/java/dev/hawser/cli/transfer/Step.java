package dev.hawser.cli.transfer;

import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import java.util.List;
import java.util.function.Consumer;

/** A part of a load that lies in one share, and is sound whatever else has been written. It may run more than once. */
interface Step {
    int TRANSACTION_BYTES = 256 << 10;

    String share();

    /** Returns about how much it writes. */
    long bytes();

    void write(ShareWriter writer);

    /** Returns the smallest steps that together do the same. */
    default List<Step> split() {
        return List.of(this);
    }

    static Consumer<RawTransaction> together(List<Step> steps) {
        return tx -> steps.forEach(step -> step.write(tx.writer(step.share())));
    }
}
