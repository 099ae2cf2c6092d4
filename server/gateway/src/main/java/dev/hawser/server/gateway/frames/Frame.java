package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ResumePoint;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.Entries;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.hub.Turnover;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.safety.Capture;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A frame on its way. It has captured all that it needs, and lets go of each piece once that is written.
 *
 * <p>It leaves in parts of a size that suits the link, so that replies can go between them. An object or an entry that is too large
 * for one part leaves in fragments.
 */
final class Frame {
    static final int SECTION_OVERHEAD_BYTES = 12;
    private static final int END_BYTES = 96;

    /** A frame's rate is worked out as if it had begun this much earlier, so that a first burst does not outrank a frame that is half done. */
    private static final long HANDICAP_MICROS = Micros.ofSeconds(5);

    /** A piece has to bring so many times the size of a resume point before the process is sent another. */
    private static final int BYTES_PER_POINT_BYTE = 16;

    private final long view;
    private final Deque<Piece> pieces;

    /** For each of the pieces, the window that it keeps alive. */
    private final Deque<Turnover.Version> versions;

    /** Where the process stands in each share once it has the sections that have been made, unless it has been told. */
    private Map<Integer, ToProcess.Progress> untoldPoints = Map.of();

    private long bytesSincePoint;
    private long oldestView;
    private long baseBytes;
    private long sentBytes;
    private @Nullable Section unsent;

    /** What the last section takes in the heap, or 0 if all sessions share its bytes. */
    private long sectionBytes;

    /** The entries that were copied for it alone, as a shortcut's are. They count until it has ended. */
    private long copiedBytes;

    private long tailBytes;
    private boolean begun;
    private boolean bulky;
    private boolean heldUp;

    private Frame(long view, int mostPieces) {
        pieces = new ArrayDeque<>(mostPieces);
        versions = new ArrayDeque<>(mostPieces);
        this.view = view;
        oldestView = view;
    }

    /**
     * Makes the frame to a view. Each share gets its entries if the tail reaches back far enough. Otherwise it gets the rest of an earlier
     * download, a net change or a fresh copy.
     */
    static Frame of(Capture capture, long view, Function<Integer, @Nullable ResumePoint> resumePoints, Counts counts) {
        List<Capture.Source> sources = capture.sourcesThrough(view);
        var frame = new Frame(view, sources.size());
        for (Capture.Source source : sources) {
            long oldView = source.oldView();
            ShareWindow window = source.window();
            boolean needsAll = oldView == Capture.NO_COPY || oldView < window.horizon();
            ResumePoint point = needsAll || oldView < window.tailAfter() ? resumePoints.apply(source.share()) : null;
            if (point != null && point.liesWithin(window.horizon(), view)) {
                counts.netChanges++;
                point.stretches().forEach(stretch -> frame.oldestView = Math.min(frame.oldestView, stretch.view()));
                frame.addBase(NetChangePiece.resumed(point, window.base(), window.fromBaseThrough(view)), window);
            } else if (needsAll) {
                counts.freshCopies++;
                frame.addBase(
                        NetChangePiece.freshCopy(source.share(), window.base(), window.fromBaseThrough(view)), window);
            } else if (oldView < window.tailAfter()) {
                counts.netChanges++;
                frame.addBase(
                        NetChangePiece.since(oldView, source.share(), window.base(), window.fromBaseThrough(view)),
                        window);
            } else {
                frame.addTail(source.share(), window.tail().between(oldView, view), window, counts);
            }
        }
        return frame;
    }

    void add(Piece piece, ShareWindow window) {
        pieces.add(piece);
        versions.add(window.version());
    }

    private void addBase(NetChangePiece piece, ShareWindow window) {
        add(piece, window);
        baseBytes += window.version().bytes();
        bulky = true;
    }

    private void addTail(int share, Entries entries, ShareWindow window, Counts counts) {
        if (!entries.isEmpty()) {
            add(new TailPiece(share, entries, counts), window);
            copiedBytes += window.copiedBytes();
            tailBytes += entries.byteCount() + SECTION_OVERHEAD_BYTES;
        }
    }

    long view() {
        return view;
    }

    /** Returns its own view, or the oldest of an earlier download that it goes on with. */
    long oldestView() {
        return oldestView;
    }

    boolean isEmpty() {
        return pieces.isEmpty() && unsent == null;
    }

    /** Leaves out what remains of a share that the process has closed. A section that has begun to leave in fragments is finished. */
    void leaveOut(int share) {
        Iterator<Turnover.Version> version = versions.iterator();
        for (Iterator<Piece> piece = pieces.iterator(); piece.hasNext(); ) {
            version.next();
            if (piece.next().share() == share) {
                piece.remove();
                version.remove();
            }
        }
    }

    /** Tells whether it walks a base or folds entries, which costs far more than copying them. */
    boolean isBulky() {
        return bulky;
    }

    /** Tells whether the last part stopped at a fold or a section for which there was no room. */
    boolean isHeldUp() {
        return heldUp;
    }

    /** Returns about how much of the heap it takes for itself: its copies of entries, the first piece's fold, and a section that was made for it alone. */
    long foldBytes() {
        return pieceBytes() + (unsent == null ? 0 : sectionBytes);
    }

    private long pieceBytes() {
        return (isEmpty() ? 0 : copiedBytes)
                + (pieces.isEmpty() ? 0 : pieces.element().ownBytes());
    }

    /** Says what it keeps alive, and how much longer it is expected to, given how long it has been under way. */
    OldCopies.Claim claim(long session, long ageMicros) {
        double bytesPerMicro = (sentBytes + 1.0) / (ageMicros + HANDICAP_MICROS);
        long leftBytes = Math.max(1, baseBytes + tailBytes - sentBytes);
        long ownBytes = pieceBytes() + (unsent == null ? 0 : unsent.data().array().length);
        return new OldCopies.Claim(session, List.copyOf(versions), ownBytes, leftBytes / bytesPerMicro, false);
    }

    /** Says which windows it keeps alive, while it is too young to be judged. */
    OldCopies.Claim youngClaim(long session) {
        return new OldCopies.Claim(session, List.copyOf(versions), 0, 0, true);
    }

    /** Writes the next part, and tells whether that was the last. */
    boolean writePart(Outlet outlet, IntFunction<RangeFilter> filterOf, long mostFoldBytes) {
        int partBytes = outlet.partBytes();
        outlet.expect((int) Math.min(tailBytes, partBytes) + END_BYTES);
        var room = new Piece.Room(partBytes, mostFoldBytes);
        while (!isEmpty() && room.bytes > 0 && room.work > 0) {
            boolean isInFragments = unsent != null;
            Section section = unsent != null ? unsent : nextSection(room, outlet, filterOf);
            if (section != null) {
                room.bytes -= send(section, partBytes, outlet) + SECTION_OVERHEAD_BYTES;
            }
            if (isInFragments && !untoldPoints.isEmpty()) {
                // Among large objects, this is the only moment at which the process stands at a point.
                break;
            }
        }
        begun = true;
        heldUp = room.isFoldHeldUp;
        sentBytes += partBytes - room.bytes;
        return isEmpty();
    }

    /** Returns how far the parts so far have brought the process, as far as that is news. */
    List<ToProcess.Progress> takeProgress() {
        // A section that leaves in fragments has not arrived yet.
        List<ToProcess.Progress> news = untoldPoints.values().stream()
                .filter(progress -> unsent == null || progress.point().share() != unsent.share())
                .toList();
        news.forEach(progress -> untoldPoints.remove(progress.point().share()));
        return news;
    }

    /** A point describes the process's objects just after one section, so an untold one is replaced at each. */
    private void notePoint(NetChangePiece piece, Section section) {
        ResumePoint point = piece.resumePoint(view);
        bytesSincePoint += section.data().length();
        if (piece.isDone()
                || untoldPoints.containsKey(piece.share())
                || bytesSincePoint >= (long) BYTES_PER_POINT_BYTE * point.encodedBytes()) {
            untoldPoints = untoldPoints.isEmpty() ? new LinkedHashMap<>() : untoldPoints;
            untoldPoints.put(piece.share(), new ToProcess.Progress(piece.keysLeft(), point));
            bytesSincePoint = 0;
        }
    }

    private @Nullable Section nextSection(Piece.Room room, Outlet outlet, IntFunction<RangeFilter> filterOf) {
        Piece piece = pieces.element();
        // The first part goes as entries even on a slow link. That keeps the link busy, and so shows when it has become
        // fast again.
        if (outlet.isSlow()
                && piece instanceof TailPiece tail
                && (begun || tail.nextEntryExceeds(outlet.partBytes()))) {
            tail.tryFolding();
            bulky = true;
        }
        Section section = piece.nextWithin(filterOf.apply(piece.share()), room);
        // A collector may set twice its size aside for a large array.
        sectionBytes = section == null || piece.shares(section)
                ? 0
                : 2L * section.data().array().length;
        if (section != null && piece instanceof NetChangePiece copy) {
            notePoint(copy, section);
        }
        if (piece instanceof FormCheck check) {
            check.report().forEach(outlet::send);
        }
        if (piece.isDone()) {
            pieces.remove();
            versions.remove();
        }
        return section;
    }

    /** Sends the section, or a fragment of it if it is much larger than a part, and returns how many bytes of it went. */
    private int send(Section section, int partBytes, Outlet outlet) {
        Slice data = section.data();
        if (data.length() <= 2 * partBytes) {
            outlet.send(new ToProcess.FramePart(section));
            unsent = null;
            return data.length();
        }
        outlet.send(new ToProcess.Fragment(new Slice(data.array(), data.offset(), partBytes)));
        var rest = new Slice(data.array(), data.offset() + partBytes, data.length() - partBytes);
        unsent = new Section(section.share(), section.kind(), rest);
        return partBytes;
    }
}
