package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one commit adds to the logs of its shares, encoded as the feed sends it: the number of a share before each {@link LogEntry}. */
public final class Entries {
    /** One change to one share. */
    public record ShareChange(int share, Change change) {}

    private final Slice bytes;
    private @Nullable List<ShareChange> changes;

    public Entries(Slice bytes) {
        this.bytes = bytes;
    }

    public Slice bytes() {
        return bytes;
    }

    /** Returns the changes in their order. They are decoded only once. */
    public List<ShareChange> changes() {
        if (changes == null) {
            List<ShareChange> decoded = new ArrayList<>(4);
            for (ByteReader in = bytes.reader(); in.hasMore(); ) {
                int share = in.readInt();
                LogEntry.read(in).forEachChange(change -> decoded.add(new ShareChange(share, change)));
            }
            changes = decoded;
        }
        return changes;
    }
}
