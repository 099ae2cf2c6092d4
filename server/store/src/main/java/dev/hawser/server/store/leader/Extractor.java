package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.TimeSpellings;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.LargeAnswers;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of shares that are not open, from the applied state.
 *
 * <p>No old versions are kept, so an extract says between which times it holds. It begins at or after the last write to its range. It
 * ends at the group's last or pledged time, or just below a prepared attempt that writes there, and like a closed time that is final. A deposed
 * leader's extract is therefore true as well. Only one that must be the latest waits for a batch, which proves the lead, and then for
 * the writers that were prepared by then, since those may have been confirmed.
 */
final class Extractor {

    private final GroupContext context;
    private final GroupState state;
    private final WaitingReads waiting;
    private final IntSupplier storeSet;

    Extractor(GroupContext context, GroupState state, WaitingReads waiting, IntSupplier storeSet) {
        this.context = context;
        this.state = state;
        this.waiting = waiting;
        this.storeSet = storeSet;
    }

    void onAsk(int server, ToGroup.AskExtract ask) {
        Mailbox lane = ToHistory.ofLane(server, ask.lane());
        var question = new LargeAnswers.Question(lane, ask.request());
        if (waiting.large().absorbsRepeat(question)) {
            return;
        }
        if (!ask.latest() && ask.time() <= state.last()) {
            answer(lane, ask, waiting.start(false));
        } else {
            waiting.whenReached(question, ask.time(), ask.latest(), start -> answer(lane, ask, start));
        }
    }

    private void answer(Mailbox lane, ToGroup.AskExtract ask, WaitingReads.Start start) {
        state.whenCaughtUp(context.loop(), () -> answerNow(lane, ask, start));
    }

    private void answerNow(Mailbox lane, ToGroup.AskExtract ask, WaitingReads.Start start) {
        Problem absence = absenceOf(ask);
        if (absence != null) {
            context.courier().send(lane, new ToHistory.Unreadable(ask.request(), absence));
            return;
        }
        ShareObjects share = state.share(ask.share());
        var objects = new ByteWriter();
        long beganMicros = context.nowMicros();
        var question = new LargeAnswers.Question(lane, ask.request());
        BooleanSupplier mayBeLarge = () -> waiting.large().admits(question, () -> answer(lane, ask, start));
        List<Key> named = ask.selection().keys();
        KeyRange asked = ask.selection().range();
        var read = new WaitingReads.Read(
                question, start, attempt -> writesAny(attempt, ask.share(), asked), () -> answer(lane, ask, start));
        if (ask.latest() && named.isEmpty() && ask.selection().limit() == Integer.MAX_VALUE) {
            // The pages of a long range are asked for together, and must be of one moment. So each waits for the rest.
            for (Prepared writer : writersOf(ask.share(), List.of(asked))) {
                if (!writer.isParked() && mustAwait(writer, ask, start, List.of(asked))) {
                    waiting.untilDecided(writer, read);
                    return;
                }
            }
        }
        KeyRange range = named.isEmpty()
                ? cut(share.objects(), beforeDoubts(ask.share(), ask.selection()), objects, mayBeLarge)
                : pick(share, ask.selection(), objects, mayBeLarge);
        if (range == null) {
            return;
        }
        List<? extends Span> spans = named.isEmpty()
                ? List.of(range)
                : named.stream().filter(range::contains).toList();
        Key sample = objects.size() == 0 ? sampleFor(ask.share(), range, share) : null;
        CollectionKey collection = objects.size() == 0 && sample == null ? CollectionKey.owning(range.from()) : null;
        // The collection has no type only if no prepared attempt can still give it one by the time that is asked for.
        for (Prepared writer :
                writersOf(ask.share(), collection == null ? List.of() : collection.rangesOfOtherTypes())) {
            if (writer.earliestTime() <= ask.time()) {
                waiting.untilDecided(writer, read);
                return;
            }
        }
        long through = ask.latest() ? waiting.timeHeldFor(ask.time()) : state.last();
        for (Prepared writer : writersOf(ask.share(), spans)) {
            if (mustAwait(writer, ask, start, spans)) {
                waiting.untilDecided(writer, read);
                return;
            }
            through = Math.min(through, writer.earliestTime() - 1);
        }
        long since = mayBeWrittenAfter(share, spans, ask.time()) ? Math.min(share.lastWrite(), through) : ask.time();
        var extract = new Extract(since, through, range, objects.toSlice(), sample == null ? Key.EMPTY : sample);
        context.courier()
                .send(
                        lane,
                        new ToHistory.Extracted(
                                ask.request(), state.bookmark(context.group()), storeSet.getAsInt(), extract));
        waiting.large().onSent(question, objects.size(), beganMicros);
    }

    /** Whoever asks for the first few objects may have no need of one that is in doubt, so the extract ends before it if it can. */
    private Selection beforeDoubts(int share, Selection asked) {
        if (asked.backwards() || asked.limit() == Integer.MAX_VALUE) {
            return asked;
        }
        KeyRange range = asked.range();
        List<Key> ends = new ArrayList<>(List.of(range.to()));
        state.undecided().marks().forEachOverlapping(new Claim(share, range, Claim.Mode.READ), mark -> {
            if (mark.claim().mode() != Claim.Mode.READ && mark.holder().isParked()) {
                ends.add(mark.claim().span().from());
            }
        });
        Key end = Collections.min(ends);
        return end.compareTo(range.from()) > 0
                ? new Selection(new KeyRange(range.from(), end), asked.limit(), false)
                : asked;
    }

    private boolean mustAwait(
            Prepared writer, ToGroup.AskExtract ask, WaitingReads.Start start, List<? extends Span> spans) {
        long below = writer.earliestTime() - 1;
        return start.awaits(writer) || below < ask.time() || mayBeWrittenAfter(state.share(ask.share()), spans, below);
    }

    private static boolean writesAny(Attempt attempt, int share, KeyRange range) {
        return attempt.parts().stream()
                .filter(part -> part.share() == share)
                .flatMap(part -> part.writes().stream())
                .anyMatch(write ->
                        Claim.of(share, write, attempt.snapshot()).span().overlaps(range));
    }

    private List<Prepared> writersOf(int share, List<? extends Span> spans) {
        return writeMarksOn(share, spans).stream()
                .map(ClaimTable.Held::holder)
                .distinct()
                .toList();
    }

    private List<ClaimTable.Held<Prepared>> writeMarksOn(int share, List<? extends Span> spans) {
        List<ClaimTable.Held<Prepared>> marks = new ArrayList<>();
        for (Span span : spans) {
            state.undecided().marks().forEachOverlapping(new Claim(share, span, Claim.Mode.READ), mark -> {
                if (mark.claim().mode() != Claim.Mode.READ) {
                    marks.add(mark);
                }
            });
        }
        return marks;
    }

    private @Nullable Problem absenceOf(ToGroup.AskExtract ask) {
        if (state.deleted().contains(ask.share())) {
            return ToHistory.Unreadable.DELETED;
        }
        return state.moves().serves(ask.share(), ask.moves()) ? null : ToHistory.Unreadable.ELSEWHERE;
    }

    private static boolean mayBeWrittenAfter(ShareObjects share, List<? extends Span> spans, long time) {
        return time < share.horizon() || spans.stream().anyMatch(span -> share.writtenAfter(span, time) != null);
    }

    /** Keys of each type are stored apart, so a reader that finds nothing may have asked with the wrong type. */
    private @Nullable Key sampleFor(int id, KeyRange range, ShareObjects share) {
        CollectionKey collection = CollectionKey.owning(range.from());
        if (collection == null || collection.kind().withOtherKeys().isEmpty()) {
            return null;
        }
        ObjectTable table = share.objects();
        Key sample = share.spellings().otherOf(range.from());
        sample = sample != null ? sample : table.firstIn(collection.range());
        sample = sample != null ? sample : collection.firstOfOtherType(table::firstIn);
        // A prepared write may commit within the reader's snapshot, and the leader's own check would then pass over it.
        return sample != null
                ? sample
                : writeMarksOn(id, List.of(collection.range())).stream()
                        .map(mark -> mark.claim().span().from())
                        .findFirst()
                        .orElse(null);
    }

    /** Does what {@link #cut} does, for a selection that names its keys. */
    private @Nullable KeyRange pick(
            ShareObjects share, Selection selection, ByteWriter out, BooleanSupplier mayBeLarge) {
        boolean isLarge = false;
        TimeSpellings spellings = share.spellings();
        for (Key named : selection.keys()) {
            Key key = share.sizeOf(named) >= 0 ? named : spellings.otherOf(named);
            if (key != null) {
                if (!isLarge
                        && out.size() + share.sizeOf(key) >= waiting.large().leastBytes()) {
                    if (!mayBeLarge.getAsBoolean()) {
                        return null;
                    }
                    isLarge = true;
                }
                new Change.Put(key, Objects.requireNonNull(share.objectAt(key))).write(out);
            }
            if (out.size() >= context.sizeOf(Size.EXTRACT_BYTES)
                    || spellings.steps() >= context.sizeOf(Size.EXTRACT_STEPS)) {
                return selection.through(named);
            }
        }
        return selection.range();
    }

    /** Writes as many of the selected objects as fit, and returns the range of which they are all, or null if that answer must wait. */
    private @Nullable KeyRange cut(ObjectTable table, Selection selection, ByteWriter out, BooleanSupplier mayBeLarge) {
        boolean isLarge = false;
        ObjectTable.Walk walk = table.scan(selection.range());
        KeyRange rest = selection.range();
        for (int count = 1; rest != null; count++) {
            if (selection.backwards()) {
                Key last = table.lastIn(rest);
                if (last == null) {
                    break;
                }
                walk = table.scan(selection.through(last));
                rest = selection.after(selection.through(last));
            }
            if (!walk.next()) {
                break;
            }
            if (!isLarge && out.size() + walk.valueBytes() >= waiting.large().leastBytes()) {
                if (!mayBeLarge.getAsBoolean()) {
                    return null;
                }
                isLarge = true;
            }
            walk.writeAsPut(out);
            if (count == selection.limit() || out.size() >= context.sizeOf(Size.EXTRACT_BYTES)) {
                return selection.through(walk.key());
            }
        }
        return selection.range();
    }
}
