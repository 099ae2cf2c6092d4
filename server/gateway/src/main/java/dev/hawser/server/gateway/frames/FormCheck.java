package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.hub.ShareWindow;
import dev.hawser.server.gateway.safety.Capture;
import dev.hawser.server.shares.ObjectTable;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which forms of a session's ranges a share has keys of at a frame's view. The process cannot tell, since the last such key may go
 * from outside its ranges. This follows the entries since the last check, and searches the share only if those leave the answer open.
 */
final class FormCheck implements Piece {
    /** Taking a key apart costs as much as looking at so many. */
    private static final int WORK_PER_KEY = 16;

    private final int share;
    private final RangeFilter filter;
    private final ShareWindow window;
    private final long view;
    private final boolean startsAnew;
    private final ByteReader log;
    private final ChangeCursor change = new ChangeCursor();
    private final Iterator<FormWitnesses> unsearched;
    private int nextChange;
    private int entryEnd;
    private @Nullable Search search;
    private boolean hasNews;
    private boolean isForOneFrame;
    private boolean done;

    FormCheck(int share, RangeFilter filter, ShareWindow window, long view) {
        this.share = share;
        this.filter = filter;
        this.window = window;
        this.view = view;
        startsAnew = filter.checkedThrough < window.baseTime();
        hasNews = startsAnew;
        log = window.tail()
                .through(view)
                .after(startsAnew ? view : filter.checkedThrough)
                .encoded()
                .reader();
        unsearched = filter.witnesses.values().iterator();
        // If the share leaves the frame meanwhile, the witnesses stay half checked.
        filter.checkedThrough = Capture.NO_COPY;
    }

    /** Returns a check that no other will follow. */
    static FormCheck forOneFrame(int share, KeyForm form, ShareWindow window, long view) {
        var check = new FormCheck(share, new RangeFilter(KeyRanges.NONE.withForms(List.of(form))), window, view);
        check.isForOneFrame = true;
        return check;
    }

    @Override
    public @Nullable Section nextWithin(RangeFilter latest, Room room) {
        return next(room);
    }

    /** It has no sections, only a {@link #report}. */
    @Override
    public @Nullable Section next(Room room) {
        for (; !done && room.work > 0; room.work--) {
            if (nextChange < entryEnd) {
                nextChange = change.moveTo(window.tail().encoded().array(), nextChange, entryEnd)
                        .end();
                follow(change.key(), change.isDelete(), room);
            } else if (log.hasMore()) {
                Slice changes = LogEntry.read(log).changes();
                nextChange = changes.offset();
                entryEnd = nextChange + changes.length();
            } else if (search != null) {
                search = search.step(room) ? search : null;
            } else if (unsearched.hasNext()) {
                FormWitnesses witnesses = unsearched.next();
                search = startsAnew || witnesses.needsSearch() ? new Search(witnesses, window, view) : null;
            } else {
                filter.checkedThrough = view;
                done = true;
            }
        }
        return null;
    }

    private void follow(Key key, boolean isDeleted, Room room) {
        for (KeyForm form : filter.ranges.formsFor(key)) {
            FormWitnesses witnesses = Objects.requireNonNull(filter.witnesses.get(form));
            room.work -= WORK_PER_KEY;
            if (isDeleted || !form.admits(key)) {
                hasNews = true;
                witnesses.remove(key);
            } else {
                hasNews |= witnesses.isEmpty();
                witnesses.add(key);
            }
        }
    }

    /** Returns what the process must be told now, if anything. */
    List<ToProcess> report() {
        if (!done || !hasNews) {
            return List.of();
        }
        return isForOneFrame
                ? filter.witnesses.values().stream()
                        .<ToProcess>map(found -> new ToProcess.FormUse(share, found.form, !found.isEmpty()))
                        .toList()
                : List.of(new ToProcess.Forms(share, formsThatAre(true), formsThatAre(false)));
    }

    private List<KeyForm> formsThatAre(boolean inUse) {
        return filter.witnesses.values().stream()
                .filter(witnesses -> witnesses.isEmpty() != inUse)
                .map(witnesses -> witnesses.form)
                .toList();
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
        return search == null ? 0 : search.later.heldBytes();
    }

    /** Goes through a collection as it is at the view, until it has enough witnesses. */
    private static final class Search {
        private final FormWitnesses witnesses;
        private final FoldedChanges later;
        private final ObjectTable.Walk base;
        private boolean hasMoreInBase;

        Search(FormWitnesses witnesses, ShareWindow window, long view) {
            this.witnesses = witnesses;
            witnesses.clear();
            later = new FoldedChanges(window.fromBaseThrough(view));
            base = window.base().objects().scan(witnesses.form.range());
            hasMoreInBase = base.next();
        }

        /** Returns false once it has ended. */
        boolean step(Room room) {
            if (!later.fold(room, witnesses.form.range()::contains)) {
                return true;
            }
            Key key = NetChangePiece.lower(hasMoreInBase ? base.key() : null, later.firstKey());
            if (key == null) {
                return false;
            } else if (hasMoreInBase && base.key().equals(key)) {
                hasMoreInBase = base.next();
            }
            room.work -= WORK_PER_KEY;
            boolean isDeleted =
                    key.equals(later.firstKey()) && later.takeFirst().changes.get(0) instanceof Change.Delete;
            return isDeleted || !witnesses.form.admits(key) || witnesses.add(key);
        }
    }
}
