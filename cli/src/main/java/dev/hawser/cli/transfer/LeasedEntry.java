package dev.hawser.cli.transfer;

import dev.hawser.cli.common.UnheldLease;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import java.util.function.Consumer;

/** Loads a leased entry with its note. The check throws if the share has the collection with another type of key. */
record LeasedEntry(String share, UnheldLease lease, Consumer<Pages> keyTypeCheck, Conflicts conflicts) implements Step {
    private static final int NOTE_BYTES = 50;

    /** A note's key has the entry's in hexadecimal. */
    @Override
    public long bytes() {
        return Step.bytesOf(lease.entry()) + 2L * lease.entry().key().length() + NOTE_BYTES;
    }

    @Override
    public long items() {
        return 3;
    }

    @Override
    public Key end() {
        return lease.entry().key().successor();
    }

    @Override
    public void write(ShareWriter writer) {
        keyTypeCheck.accept(writer.base().pages());
        conflicts.meetLease(share, lease.entry(), writer.get(lease.entry().key()));
        lease.writeIfFree(writer);
    }
}
