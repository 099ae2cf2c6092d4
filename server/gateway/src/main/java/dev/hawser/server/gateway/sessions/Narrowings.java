package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.frames.RangeFilter;
import java.util.HashMap;
import java.util.Map;

/** The ranges to which one session's process has narrowed its shares. It drops what it does not want, so sending more is always safe. */
final class Narrowings {
    /** Each key of a collection is tried against all its forms. */
    private static final int MOST_FORMS_PER_COLLECTION = 4;

    /** A filter keeps a few keys of each form. */
    private static final int SHARE_EQUIVALENTS_PER_FORM = 14;

    private record Kept(RangeFilter filter, int shareEquivalents) {}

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
                        .mapToInt(form ->
                                SHARE_EQUIVALENTS_PER_FORM + form.parts().size() / Byte.SIZE)
                        .sum()
                + (int) (bytes / RoomForShares.BYTES_PER_SHARE);
        KeyRanges ranges = KeyRanges.of(narrow.ranges()).withForms(narrow.forms());
        boolean hasFewForms = narrow.forms().stream()
                .allMatch(form -> ranges.formsFor(form.prefix()).size() <= MOST_FORMS_PER_COLLECTION);
        if (!narrow.ranges().isEmpty() && hasFewForms && room.tryCoverOptional(shareEquivalents + needed)) {
            shareEquivalents += needed;
            byName.put(narrow.share(), new Kept(new RangeFilter(ranges), needed));
        }
    }

    RangeFilter of(String share) {
        Kept kept = byName.get(share);
        return kept == null ? RangeFilter.ALL : kept.filter;
    }

    void close() {
        room.giveBack();
    }
}
