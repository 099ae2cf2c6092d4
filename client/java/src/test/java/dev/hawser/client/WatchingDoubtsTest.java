package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ChangeSet;
import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.ShareInspector.Item;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a watcher is told of objects in doubt, if it follows the commits unless it gets a catch-up. */
class WatchingDoubtsTest extends ClientStory {
    private static final TxId MOVE = foreign(1);
    private static final TxId OTHER = foreign(2);

    private final List<Changes> calls = new ArrayList<>();

    @BeforeEach
    void watch() {
        client.watch(loop, (snapshot, changes) -> calls.add(changes));
        loop.settle();
    }

    @Test
    void aBoxLeavesItsSlotInDoubtNoLaterThanItArrivesElsewhere() {
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")), entry(BERTH, 102, OTHER, put("slot", "full")), end(102));
        assertThat(told()).containsExactly("yard/slot: full > ?", "berth/slot: empty > full");

        gateway.send(entry(YARD, 103, MOVE, new Change.Delete(Key.of("slot")), settle(MOVE)), end(103));
        assertThat(told()).containsExactly("yard/slot: ? > absent");
        assertThat(last().commits()).hasSize(1);
        assertThat(describe(last())).isEqualTo(told());
    }

    @Test
    void aWatcherThatStartsDuringADoubtIsNotGivenTheOldValue() {
        gateway.send(entry(YARD, 101, MOVE, doubt(MOVE, "slot")), end(101));

        watch();

        assertThat(told()).containsExactly("yard/slot: absent > ?", "berth/slot: absent > empty");
    }

    @Test
    void anAbortBringsTheOldValueBack() {
        gateway.send(entry(YARD, 101, MOVE, doubt(MOVE, "slot")), end(101));
        gateway.send(entry(YARD, 102, MOVE, settle(MOVE)), end(102));

        assertThat(told()).containsExactly("yard/slot: ? > full");
    }

    @Test
    void aDoubtThatBeginsAndEndsInOneFrameDoesNotPutAnEffectBeforeItsCause() {
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")),
                entry(BERTH, 102, OTHER, put("slot", "full")),
                entry(YARD, 103, MOVE, put("slot", "empty"), settle(MOVE)),
                end(103));

        assertThat(last().isCatchUp()).isTrue();
        assertThat(told()).containsExactly("yard/slot: full > empty", "berth/slot: empty > full");
    }

    @Test
    void aCommitForWhichTheViewWaitedIsToldAsIfItHadNeverBeenInDoubt() {
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")), entry(BERTH, 101, MOVE, put("slot", "full")), end(101));
        gateway.send(entry(YARD, 102, MOVE, put("slot", "empty"), settle(MOVE)), end(102));

        assertThat(last().commits()).hasSize(1);
        assertThat(told()).containsExactly("yard/slot: full > empty", "berth/slot: empty > full");
    }

    @Test
    void itKeepsItsPlaceThoughTheShareInWhichItWasOnTimeIsClosedBeforeTheCall() {
        List<Runnable> busyThread = new ArrayList<>();
        List<Commit> commits = new ArrayList<>();
        client.watch(busyThread::add, (snapshot, changes) -> commits.addAll(changes.commits()));
        loop.settle();
        busyThread.remove(0).run();
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")), entry(BERTH, 101, MOVE, put("slot", "full")), end(101));
        gateway.send(
                entry(YARD, 102, OTHER, put("next", "full")),
                entry(YARD, 103, MOVE, put("slot", "empty"), settle(MOVE)),
                end(103));

        berth.close();
        busyThread.remove(0).run();

        assertThat(commits.stream().flatMap(commit -> describe(commit).stream()))
                .containsExactly("yard/slot: full > empty", "yard/next: absent > full");
    }

    @Test
    void theOrderOfAnEmptyListIsToldAgainWhenADoubtOnItEnds() {
        Key plan = CollectionKey.of("plan", CollectionKind.LIST).prefix();
        Key element = plan.plus("vb".getBytes(StandardCharsets.UTF_8));
        var append = new Doubt(MOVE, List.of(new ListOrder(plan).positions(), element), List.of());
        gateway.send(entry(YARD, 101, MOVE, new Change.Put(Doubt.keyOf(MOVE, 1), append.toObject())), end(101));

        gateway.send(entry(YARD, 102, MOVE, settle(MOVE)), end(102));

        assertThat(yard.inspector().changedItems(client.snapshot(), last())).contains(new Item("plan", "", "[]"));
    }

    @Test
    void aKeyWithTwoDoubtsHasNoValueUntilBothHaveEnded() {
        gateway.send(
                entry(YARD, 101, MOVE, doubt(MOVE, "slot")), entry(YARD, 102, OTHER, doubt(OTHER, "slot")), end(102));

        gateway.send(entry(YARD, 103, MOVE, put("slot", "first"), settle(MOVE)), end(103));
        assertThat(told()).isEmpty();
        gateway.send(entry(YARD, 104, OTHER, put("slot", "second"), settle(OTHER)), end(104));
        assertThat(told()).containsExactly("yard/slot: ? > second");
    }

    @Test
    void aDoubtOnAWholeShareHidesAndRevealsAlsoWhatItsCommitDoesNotWrite() {
        gateway.send(entry(YARD, 101, MOVE, doubtOn(KeyRange.ORDINARY)), end(101));
        assertThat(told()).containsExactly("yard/slot: full > ?");

        gateway.send(entry(YARD, 102, MOVE, put("new", "x"), settle(MOVE)), end(102));
        assertThat(told()).containsExactly("yard/new: ? > x", "yard/slot: ? > full");
    }

    @Test
    void aQueueHasChangedWhenADoubtOnAnAppendBeginsAndWhenItEnds() {
        var queue = yard.queue("jobs", String.class);

        gateway.send(
                entry(
                        YARD,
                        101,
                        MOVE,
                        doubtOn(CollectionKey.of("jobs", CollectionKind.QUEUE).range())),
                end(101));
        assertThat(queue.changedIn(last())).isTrue();
        assertThat(last().shares()).containsExactly("yard");
        gateway.send(entry(YARD, 102, MOVE, settle(MOVE)), end(102));
        assertThat(queue.changedIn(last())).isTrue();
    }

    @Test
    void anInspectorMarksWhatIsInDoubtAndShowsTheRest() {
        Key lifts = CollectionKey.of("lifts", CollectionKind.COUNTER).prefix();
        Key moves = CollectionKey.of("moves", CollectionKind.COUNTER).prefix();
        gateway.send(
                entry(
                        YARD,
                        101,
                        OTHER,
                        new Change.Put(lifts, Counter.holding(1)),
                        new Change.Put(moves, Counter.holding(2))),
                entry(YARD, 102, MOVE, doubtOn(lifts)),
                end(102));

        assertThat(yard.inspector().changedItems(client.snapshot(), last()))
                .containsExactly(new Item("lifts", "", null, true), new Item("moves", "", "2"));
    }

    private static Change doubtOn(Span span) {
        return new Change.Put(Doubt.keyOf(MOVE, 1), new Doubt(MOVE, List.of(span), List.of()).toObject());
    }

    private Changes last() {
        return calls.get(calls.size() - 1);
    }

    private List<String> told() {
        return last().isCatchUp()
                ? describe(last())
                : last().commits().stream()
                        .flatMap(commit -> describe(commit).stream())
                        .toList();
    }

    private static List<String> describe(ChangeSet changes) {
        List<String> lines = new ArrayList<>();
        for (String share : List.of("yard", "berth")) {
            Raw.differences(changes, new ShareIdentity(share, 0), KeyRange.ORDINARY)
                    .forEach(step -> lines.add("%s/%s: %s > %s"
                            .formatted(
                                    share,
                                    step.key(),
                                    text(step.before(), step.wasInDoubt()),
                                    text(step.after(), step.isInDoubt()))));
        }
        return lines;
    }

    private static String text(byte @Nullable [] object, boolean inDoubt) {
        if (object == null) {
            return inDoubt ? "?" : "absent";
        }
        var value = Objects.requireNonNull(Fields.find(object, "v"));
        return new String(value.array(), value.offset(), value.length(), StandardCharsets.UTF_8);
    }
}
