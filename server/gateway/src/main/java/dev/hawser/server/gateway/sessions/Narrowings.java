package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.wire.ToGateway;
import java.util.HashMap;
import java.util.Map;

/** The ranges to which one session's process has narrowed its shares. It drops what it does not want, so sending more is always safe. */
final class Narrowings {
    private record Kept(KeyRanges ranges, int shareEquivalents) {}

    private final Map<String, Kept> byName = new HashMap<>();
    private final RoomForShares room;
    private int shareEquivalents;

    Narrowings(RoomForShares room) {
        this.room = room;
    }

    /** Takes a message that came in so many bytes. If there is no room to keep it, the share is sent whole. */
    void take(ToGateway.Narrow narrow, int bytes) {
        Kept former = byName.remove(narrow.share());
        shareEquivalents -= former == null ? 0 : former.shareEquivalents;
        int needed = 2
                + narrow.ranges().size()
                + narrow.forms().stream()
                        .mapToInt(form -> 1 + form.parts().size() / Byte.SIZE)
                        .sum()
                + (int) (bytes / RoomForShares.BYTES_PER_SHARE);
        if (!narrow.ranges().isEmpty() && room.tryCover(shareEquivalents + needed)) {
            shareEquivalents += needed;
            byName.put(narrow.share(), new Kept(KeyRanges.of(narrow.ranges()).withForms(narrow.forms()), needed));
        }
    }

    KeyRanges of(String share) {
        Kept kept = byName.get(share);
        return kept == null ? KeyRanges.ALL : kept.ranges;
    }

    void close() {
        room.giveBack();
    }
}
