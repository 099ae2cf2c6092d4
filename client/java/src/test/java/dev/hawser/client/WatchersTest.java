package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ChangeSet;
import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.InDoubtException;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchersTest extends ClientStory {
    private final Deque<Runnable> watcherThread = new ArrayDeque<>();
    private final List<Changes> told = new ArrayList<>();

    @BeforeEach
    void watch() {
        client.watch(watcherThread::add, (snapshot, changes) -> told.add(changes));
        loop.settle();
    }

    @Test
    void aBusyWatcherHearsTheLastCommitsOfEachShareThatIsDeleted() {
        gateway.send(new ToProcess.Deleted(List.of(YARD), 100), end(101));
        gateway.send(entry(BERTH, 102, foreign(8), put("b", "x")), end(102));
        gateway.send(new ToProcess.Deleted(List.of(BERTH), 102), end(103));

        runWatcher();

        assertThat(told)
                .flatExtracting(Changes::commits)
                .extracting(Commit::time)
                .containsExactly(102L);
        assertThat(told).flatExtracting(Changes::deletedShares).containsExactly("yard", "berth");
    }

    @Test
    void aBusyWatcherHearsTheCommitsBetweenACatchUpAndADeletion() {
        gateway.send(entry(BERTH, 101, foreign(8), put("b", "x")), end(101));
        gateway.send(new ToProcess.Deleted(List.of(YARD), 101), end(102));

        runWatcher();

        assertThat(told)
                .flatExtracting(Changes::commits)
                .extracting(Commit::time)
                .containsExactly(101L);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "101, true", "0, true"})
    void aDeletionIsACatchUpUnlessTheViewHasReachedIt(long time, boolean isCatchUp) {
        runWatcher();
        told.clear();
        gateway.send(new ToProcess.Deleted(List.of(YARD), time));
        gateway.send(entry(BERTH, 102, foreign(8), put("b", "x")), end(102));

        runWatcher();

        assertThat(told.get(0).deletedShares()).containsExactly("yard");
        assertThat(told.get(0).isCatchUp()).isEqualTo(isCatchUp);
        assertThat(told).flatExtracting(Changes::commits).hasSize(1);
    }

    @Test
    void aWatcherStartsWithEverythingAndThenGetsWholeCommitsInOrder() {
        gateway.send(
                entry(YARD, 101, foreign(9), put("a", "x")),
                entry(YARD, 103, foreign(1), put("c", "x")),
                entry(BERTH, 101, foreign(8), put("b", "x")),
                entry(BERTH, 103, foreign(1), put("d", "x")),
                end(103));
        assertThat(watcherThread).hasSize(1);
        runWatcher();

        assertThat(told).extracting(Changes::isCatchUp).containsExactly(true, false);
        assertThat(keys(told.get(0), "yard")).containsExactly("slot");
        List<Commit> commits = told.get(1).commits();
        assertThat(commits).extracting(commit -> commit.id().birth()).containsExactly(8L, 9L, 1L);
        assertThat(commits.get(2).shares()).containsExactly("yard", "berth");
        assertThat(keys(commits.get(2), "berth")).containsExactly("d");
    }

    @Test
    void aFrameWithoutChangesCallsNobody() {
        runWatcher();
        gateway.send(end(101));
        assertThat(watcherThread).isEmpty();
    }

    @Test
    void aWatcherThatFallsFarBehindGetsOneCatchUp() {
        runWatcher();
        String large = "x".repeat(500_000);
        for (int time = 101; time <= 118; time++) {
            gateway.send(entry(YARD, time, foreign(time), put("key" + time % 2, large + time)), end(time));
        }
        runWatcher();

        assertThat(told).extracting(Changes::isCatchUp).containsExactly(true, true);
        assertThat(told.get(1).shares()).containsExactly("yard");
        assertThat(keys(told.get(1), "yard")).containsExactly("key0", "key1");
    }

    @Test
    void aFreshCopyIsReportedAsWhatReallyDiffers() {
        runWatcher();
        gateway.send(section(YARD, Section.Kind.FRESH_COPY, put("new", "x"), put("slot", "full")), end(101));
        runWatcher();

        assertThat(told.get(1).isCatchUp()).isTrue();
        assertThat(keys(told.get(1), "yard")).containsExactly("new");
    }

    @Test
    void aCommitThatWasInDoubtIsGivenWholeAndOnce() {
        TxId move = foreign(1);
        TxId aborted = foreign(2);
        runWatcher();
        gateway.send(
                entry(YARD, 101, move, doubt(move, "slot")), entry(YARD, 102, aborted, doubt(aborted, "b")), end(102));
        runWatcher();
        gateway.send(entry(YARD, 103, aborted, settle(aborted)), end(103));
        runWatcher();
        gateway.send(entry(BERTH, 104, move, put("slot", "full")), end(104));
        runWatcher();
        gateway.send(entry(YARD, 105, move, settle(move), put("slot", "empty")), end(105));
        runWatcher();

        List<Commit> commits =
                told.stream().flatMap(changes -> changes.commits().stream()).toList();
        assertThat(commits).hasSize(1);
        assertThat(commits.get(0).shares()).containsExactlyInAnyOrder("yard", "berth");
        assertThat(keys(commits.get(0), "yard")).containsExactly("slot");
    }

    @Test
    void theRestOfACommitThatACatchUpMayHaveHiddenIsNotPassedOffAsWhole() {
        TxId move = foreign(1);
        gateway.send(
                entry(YARD, 101, move, doubt(move, "slot")),
                section(BERTH, Section.Kind.NET_CHANGE, put("slot", "full")),
                end(102));
        runWatcher();
        gateway.send(entry(YARD, 103, move, settle(move), put("slot", "empty")), end(103));
        runWatcher();

        assertThat(told).allMatch(Changes::isCatchUp);
        assertThat(keys(told.get(told.size() - 1), "yard")).containsExactly("slot");
    }

    @Test
    void aWatcherOutlivesItsExceptionsButNotItsSubscription() {
        List<Long> times = new ArrayList<>();
        Subscription subscription = client.watch(loop, (snapshot, changes) -> {
            times.add(snapshot.time());
            throw new IllegalStateException("as scripted");
        });
        loop.settle();
        gateway.send(entry(YARD, 101, foreign(1), put("a", "x")), end(101));
        subscription.close();
        gateway.send(entry(YARD, 102, foreign(2), put("a", "y")), end(102));

        assertThat(times).containsExactly(100L, 101L);
    }

    @Test
    void changesThatWereWaitingWhenTheirShareWasClosedAreLeftOut() {
        runWatcher();
        gateway.send(
                entry(YARD, 101, foreign(1), put("a", "x")), entry(BERTH, 102, foreign(2), put("b", "x")), end(102));

        yard.close();
        runWatcher();

        assertThat(told.get(1).shares()).containsExactly("berth");
        assertThat(told.get(1).commits()).hasSize(1);
        assertThat(keys(told.get(1), "yard")).isEmpty();
    }

    /** The close comes while another thread prepares one of many calls, and so at any point of that. The other shares make it take long. */
    @RepeatedTest(30)
    void aShareThatIsClosedWhileACallIsPreparedIsNotTakenForANewOne() throws InterruptedException {
        List<Integer> others = IntStream.range(10, 2_010).boxed().toList();
        var opening = client.openAsync(others.stream().map(id -> "other" + id).toList());
        gateway.send(new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), others), end(100));
        confirmView();
        assertThat(opening).isDone();
        var calls = new AtomicInteger();
        var takenForNew = new AtomicInteger();
        for (int i = 0; i < 2_000; i++) {
            client.watch(watcherThread::add, (snapshot, changes) -> {
                if (!changes.isCatchUp()) {
                    calls.incrementAndGet();
                    takenForNew.addAndGet(
                            snapshot.holds("yard") && !changes.before().holds("yard") ? 1 : 0);
                }
            });
        }
        loop.settle();
        runWatcher();
        gateway.send(entry(YARD, 1_001, foreign(1), put("slot", "x")), end(1_001));

        var watching = new Thread(this::runWatcher);
        watching.start();
        while (calls.get() == 0 && watching.isAlive()) {
            Thread.onSpinWait();
        }
        yard.close();
        watching.join();

        assertThat(calls).hasPositiveValue();
        assertThat(takenForNew).hasValue(0);
    }

    @Test
    void aCatchUpThatWasWaitingLeavesOutAClosedShareToo() {
        yard.close();
        runWatcher();

        assertThat(told.get(0).shares()).containsExactly("berth");
    }

    @Test
    void aWatcherIsNotCalledForAClosedShareAlone() {
        runWatcher();
        gateway.send(entry(YARD, 101, foreign(1), put("a", "x")), end(101));

        yard.close();
        runWatcher();
        gateway.send(end(102));
        runWatcher();

        assertThat(told).hasSize(1);
    }

    @Test
    void aLiveQueryLearnsThatAShareWasClosed() {
        List<Boolean> held = new ArrayList<>();
        client.liveQuery(loop, snapshot -> snapshot.holds("yard"), held::add);
        loop.settle();

        yard.close();
        loop.settle();
        gateway.send(end(101));

        assertThat(held).containsExactly(true, false);
    }

    @Test
    void aLiveQueryRunsAgainWhenAnyDoubtOnItsReadsBeginsOrEnds() {
        List<String> shown = new ArrayList<>();
        client.liveQuery(
                loop, snapshot -> readOrDoubt(snapshot, "slot") + " " + readOrDoubt(snapshot, "b"), shown::add);
        loop.settle();

        gateway.send(entry(YARD, 101, foreign(1), doubt(foreign(1), "slot"), doubt(foreign(2), "b")), end(101));
        gateway.send(entry(YARD, 102, foreign(1), settle(foreign(1))), end(102));

        assertThat(shown).containsExactly("full absent", "? ?", "full ?");
    }

    @Test
    void aLiveQueryThatDoesNotCatchADoubtWithdrawsItsResultUntilThatEnds() {
        List<String> shown = new ArrayList<>();
        client.liveQuery(loop, snapshot -> read(snapshot, "yard", "slot"), shown::add);
        loop.settle();

        gateway.send(entry(YARD, 101, foreign(1), doubt(foreign(1), "slot")), end(101));
        assertThat(shown).containsExactly("full", null);
        gateway.send(entry(YARD, 102, foreign(1), put("slot", "empty"), settle(foreign(1))), end(102));

        assertThat(shown).containsExactly("full", null, "empty");
    }

    @Test
    void twoLiveQueriesDoNotShowABoxTwiceWhileOneOfItsSlotsIsInDoubt() {
        Map<String, String> screen = new HashMap<>();
        client.liveQuery(loop, snapshot -> read(snapshot, "yard", "slot"), found -> screen.put("yard", found));
        client.liveQuery(loop, snapshot -> read(snapshot, "berth", "slot"), found -> screen.put("berth", found));
        loop.settle();

        gateway.send(
                entry(YARD, 101, foreign(1), doubt(foreign(1), "slot")),
                entry(BERTH, 102, foreign(2), put("slot", "full")),
                end(102));

        assertThat(screen.get("berth")).isEqualTo("full");
        assertThat(screen.values()).containsOnlyOnce("full");
    }

    @Test
    void aListenerThatTakesNoNullDoesNotHideWhatItsQueryThrew() {
        Deque<String> shown = new ArrayDeque<>();
        List<Throwable> failures = new ArrayList<>();
        client.liveQuery(
                loop,
                snapshot -> {
                    try {
                        return read(snapshot, "yard", "slot");
                    } catch (InDoubtException thrown) {
                        failures.add(thrown);
                        throw thrown;
                    }
                },
                shown::add);
        loop.settle();

        gateway.send(entry(YARD, 101, foreign(1), doubt(foreign(1), "slot")), end(101));

        assertThat(failures).hasSize(1);
        assertThat(failures.get(0).getSuppressed()).singleElement().isInstanceOf(NullPointerException.class);
    }

    @Test
    void aCommitWakesOnlyTheQueriesThatReadItsKeys() {
        List<Runnable> tasks = new ArrayList<>();
        List<String> shown = new ArrayList<>();
        client.liveQuery(
                task -> {
                    tasks.add(task);
                    loop.execute(task);
                },
                snapshot -> read(snapshot, "yard", "slot"),
                shown::add);
        loop.settle();
        tasks.clear();

        gateway.send(entry(YARD, 101, foreign(1), put("other", "full")), end(101));
        assertThat(tasks).isEmpty();
        gateway.send(entry(YARD, 102, foreign(2), put("slot", "taken")), end(102));
        assertThat(shown).hasSize(2).endsWith("taken");
    }

    @Test
    void aQueryMissesNoChangeToAKeyThatItIsReadingForTheFirstTime() {
        Deque<Runnable> tasks = new ArrayDeque<>();
        List<String> shown = new ArrayList<>();
        client.liveQuery(
                tasks::add,
                snapshot -> {
                    if (shown.isEmpty()) {
                        gateway.send(entry(YARD, 101, foreign(1), put("slot", "taken")), end(101));
                        gateway.send(entry(YARD, 102, foreign(2), put("other", "full")), end(102));
                    }
                    return read(snapshot, "yard", "slot");
                },
                shown::add);

        for (loop.settle(); !tasks.isEmpty(); loop.settle()) {
            tasks.remove().run();
        }

        assertThat(shown).hasSize(2).endsWith("taken");
    }

    private static String readOrDoubt(Snapshot snapshot, String key) {
        try {
            return read(snapshot, "yard", key);
        } catch (InDoubtException inDoubt) {
            return "?";
        }
    }

    @Test
    void aLiveQueryKeepsNoOldCopyAlive() {
        client.liveQuery(loop, snapshot -> read(snapshot, "yard", "slot"), unused -> {});
        loop.settle();
        runWatcher();
        var copies = Stream.of("yard", "berth")
                .map(share -> new WeakReference<>(Raw.reader(client.snapshot(), share)))
                .toList();

        for (int time = 101; time <= 102; time++) {
            gateway.send(
                    entry(YARD, time, foreign(time), put("a", "x")),
                    entry(BERTH, time, foreign(time), put("a", "x")),
                    end(time));
            runWatcher();
        }
        told.clear();
        System.gc();

        assertThat(copies).allMatch(copy -> copy.refersTo(null));
    }

    @Test
    void aWatcherIsNotCalledOnceTheConnectionIsClosed() {
        runWatcher();
        gateway.send(entry(YARD, 101, foreign(1), put("a", "x")), end(101));

        client.close();
        runWatcher();

        assertThat(told).hasSize(1);
    }

    @Test
    void aShareThatWasClosedAndOpenedAgainIsGivenWhole() {
        runWatcher();
        yard.close();
        gateway.send(end(101));
        runWatcher();

        client.openAsync(List.of("yard"));
        gateway.send(
                new ToProcess.Opened(gateway.take(ToGateway.Open.class).request(), List.of(YARD)),
                section(YARD, Section.Kind.FRESH_COPY, put("slot", "full")),
                end(102));
        runWatcher();

        assertThat(keys(told.get(told.size() - 1), "yard")).containsExactly("slot");
    }

    @Test
    void aChangeThatTheExecutorRejectedIsOfferedAgainWithoutAnother() {
        var isFull = new AtomicBoolean();
        List<Long> times = new ArrayList<>();
        client.watch(
                task -> {
                    if (isFull.get()) {
                        throw new RejectedExecutionException();
                    }
                    loop.execute(task);
                },
                (snapshot, changes) -> times.add(snapshot.time()));
        loop.settle();
        isFull.set(true);
        gateway.send(entry(YARD, 101, foreign(1), put("a", "x")), end(101));

        isFull.set(false);
        loop.passMillis(300);

        assertThat(times).containsExactly(100L, 101L);
    }

    private void runWatcher() {
        while (!watcherThread.isEmpty()) {
            watcherThread.remove().run();
        }
    }

    private static List<String> keys(ChangeSet changes, String share) {
        return Raw.changedKeys(changes, new ShareIdentity(share, 0), KeyRange.ALL).stream()
                .map(Key::toString)
                .toList();
    }
}
