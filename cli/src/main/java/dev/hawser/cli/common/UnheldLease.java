package dev.hawser.cli.common;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.LeaseNote;
import java.security.SecureRandom;

/**
 * A leased entry as imports and restores write it: in one commit with its note, and under a new token. The old token would give the lease
 * back to a holder that has been fenced, and an entry alone would never end. Nobody holds this one, so it ends after its time to live.
 */
public record UnheldLease(Change.Put entry, long ttlMillis) {
    private static final SecureRandom TOKENS = new SecureRandom();

    /** It replaces nothing, as its end would then leave the key with neither value. */
    public void writeIfFree(ShareWriter writer) {
        var note = new LeaseNote(entry.key(), TOKENS.nextLong(), ttlMillis);
        if (writer.get(entry.key()) == null) {
            writer.write(entry);
            writer.write(new Change.Put(note.key(), note.object()));
        }
    }
}
