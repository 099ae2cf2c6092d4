package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.wire.Section;
import dev.hawser.server.gateway.hub.ShareTap;
import dev.hawser.server.gateway.hub.ShareWindow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the {@linkplain Doubt#bounds bounds} of wide doubts in one frame, for a client that would take them for a list of shares.
 *
 * <p>A client looks at a doubt's list only if it had that doubt after a catch-up, and only for the shares that it has open. Every open is
 * a catch-up too. So it is enough that each catch-up ends by storing the wide doubts again, with the open shares that lie within their bounds.
 */
final class WideDoubts {
    /** Clients that speak this version of the protocol understand bounds. */
    static final int UNDERSTOOD_SINCE = 9;

    /** The windows of all the frame's shares, also of those that it does not change. */
    private final Map<Integer, ShareWindow> windows = new LinkedHashMap<>();

    /** Returns the share's window, and keeps it. */
    @Nullable
    ShareWindow capture(ShareTap tap) {
        ShareWindow window = tap.window();
        if (window != null) {
            add(tap.share(), window);
        }
        return window;
    }

    void add(int share, ShareWindow window) {
        windows.put(share, window);
    }

    /** Adds a piece to the frame for each wide doubt that a share has at its view. */
    void spellOutIn(Frame frame) {
        List<Integer> open = new ArrayList<>(windows.keySet());
        windows.forEach((share, window) -> doubtsAt(frame.view(), window).forEach((key, doubt) -> {
            if (doubt.isWide()) {
                frame.add(new SpelledOut(share, key, doubt, open), window);
            }
        }));
    }

    private static Map<Key, Doubt> doubtsAt(long view, ShareWindow window) {
        Map<Key, Doubt> doubts = new TreeMap<>();
        for (var walk = window.base().objects().scan(Doubt.KEYS); walk.next(); ) {
            doubts.put(walk.key(), Doubt.fromObject(walk.value()));
        }
        var change = new ChangeCursor();
        for (ByteReader entries = window.tail().through(view).encoded().reader(); entries.hasMore(); ) {
            LogEntry.readTime(entries);
            Slice changes = entries.readSlice();
            int end = changes.offset() + changes.length();
            for (int at = changes.offset(); at < end; at = change.end()) {
                if (change.moveTo(changes.array(), at, end).hasReservedKey() && Doubt.KEYS.contains(change.key())) {
                    if (change.decode() instanceof Change.Put put) {
                        doubts.put(put.key(), Doubt.fromObject(put.object()));
                    } else if (change.isDelete()) {
                        doubts.remove(change.key());
                    }
                }
            }
        }
        return doubts;
    }

    /** Its list is made only when it leaves, as all of them together grow with the square of the open shares. */
    private static final class SpelledOut implements Piece {
        private final int share;
        private final Key key;
        private final Doubt wide;
        private final List<Integer> open;
        private boolean done;

        SpelledOut(int share, Key key, Doubt wide, List<Integer> open) {
            this.share = share;
            this.key = key;
            this.wide = wide;
            this.open = open;
        }

        @Override
        public Section next(Room room) {
            List<Integer> others = open.stream().filter(wide::mayAlsoWrite).toList();
            var out = new ByteWriter();
            new Change.Put(key, new Doubt(wide.id(), wide.spans(), others).toObject()).write(out);
            room.work -= open.size();
            done = true;
            return new Section(share, Section.Kind.NET_CHANGE, out.toSlice());
        }

        @Override
        public int share() {
            return share;
        }

        @Override
        public boolean isDone() {
            return done;
        }

        @Override
        public long ownBytes() {
            return 0;
        }
    }
}
