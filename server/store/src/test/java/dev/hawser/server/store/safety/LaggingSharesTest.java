package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader decides while its objects lag behind its log. Each vote and entry must be what a plain map gives. */
class LaggingSharesTest {
    private static final byte[] KNOWN = Fields.of("kg", new byte[40]);
    private static final byte[] UNKNOWN = Fields.of("hazard", new byte[300]);

    private final SplittableRandom random = new SplittableRandom(1);
    private final GroupState state = new GroupState(0);
    private final Decider decider = new Decider(state, 1);
    private final Map<Key, byte[]> objects = new TreeMap<>();
    private final Map<Key, Long> times = new TreeMap<>();
    private long last = 1_000;
    private long births;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRealThreadMayChangeTheObjectsAtAnyMoment(boolean keysHashAlike) {
        ExecutorService helper = Executors.newSingleThreadExecutor();
        try {
            state.shareWorkWith(List.of(helper), 0);
            play(keysHashAlike);
        } finally {
            helper.shutdown();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHelperThatNeverRunsHoldsNothingUp(boolean keysHashAlike) {
        state.shareWorkWith(List.<Executor>of(task -> {}), 0);
        play(keysHashAlike);
    }

    @Test
    void patchesThatTheSharesStillLackCountTowardsTheLimitOnAnObject() {
        state.shareWorkWith(List.<Executor>of(task -> {}), 0);
        Key key = Key.of("growing");
        Vote vote;
        do {
            Decider.Draft draft = decider.begin(last, 0, 0);
            draft.decide(ScriptedGroup.asReceived(
                    attempt(0, List.of(), new Change.Patch(key, Fields.of("f" + births, new byte[7_000])))));
            vote = apply(draft.finish()).get(0);
        } while (vote instanceof Vote.Committed && births < 1_000);

        assertThat(vote).isEqualTo(new Vote.No(new Denial(Denial.Reason.OBJECT_TOO_LARGE, 1, key)));
        assertThat(state.share(1).sizeOf(key)).isBetween(Fields.MAX_OBJECT_BYTES - 7_100, Fields.MAX_OBJECT_BYTES);
    }

    @Test
    void aHelperThatHadKeptUpMayStallForAWhileBeforeTheGroupDoesItsWork() {
        assertThat(bytesBeforeTheGroupHelps(1_000)).isBetween(650_000L, 900_000L);
    }

    @Test
    void largeObjectsGetNextToNoSuchGraceAsTheirChangesTakeLong() {
        assertThat(bytesBeforeTheGroupHelps(200_000)).isBetween(500_000L, 550_000L);
    }

    /** Fills a share with 40 MB of such objects, and then has its helper stall. */
    private long bytesBeforeTheGroupHelps(int objectBytes) {
        byte[] object = Fields.of("a", new byte[objectBytes]);
        for (int number = 0; number < 40_000_000 / objectBytes; number++) {
            commit(new Change.Put(Key.EMPTY.plusLong(number), object));
        }
        state.countHeapUse(Runnable::run, use -> {});
        state.shareWorkWith(List.<Executor>of(task -> {}), 0);
        long objectCount = state.objectCount();
        long bytes = 0;
        while (state.objectCount() == objectCount) {
            bytes += commit(new Change.Put(Key.of("new").plusLong(bytes), Fields.of("a", new byte[1_000])));
        }
        return bytes;
    }

    @Test
    void aBusyGroupLeavesItsAccountsToTheHelperAndWaitsForNone() {
        Deque<Runnable> helper = new ArrayDeque<>();
        state.shareWorkWith(List.<Executor>of(helper::add), 0);
        commit(new Change.Put(Key.of("a"), UNKNOWN));
        List<Heap.Use> counted = new ArrayList<>();

        state.countHeapUse(Runnable::run, counted::add);
        state.bytesByShare();
        assertThat(counted).isEmpty();
        assertThat(state.objectCount()).isZero();

        helper.remove().run();
        assertThat(state.objectCount()).isOne();
        assertThat(counted).containsExactly(state.heapUse());
    }

    @Test
    void aKeyThatHasJustBeenPatchedIsDeletedOnceWithoutCatchingUp() {
        state.shareWorkWith(List.<Executor>of(task -> {}), 0);
        Key key = Key.of("a");
        Decider.Draft first = decider.begin(last, 0, 0);
        assertThat(ScriptedGroup.tryCommit(first, attempt(0, List.of(), new Change.Patch(key, KNOWN))))
                .isPositive();
        apply(first.finish());

        Decider.Draft second = decider.begin(last, 0, 0);
        assertThat(ScriptedGroup.tryCommit(second, attempt(0, List.of(), new Change.Delete(key))))
                .isPositive();
        assertThat(ScriptedGroup.tryCommit(second, attempt(0, List.of(), new Change.Delete(key))))
                .isZero();
        assertThat(state.objectCount()).isZero();
    }

    @Test
    void theHelperReadsALargeShareEvenIfNothingLags() {
        commit(new Change.Put(Key.of("a"), Fields.of("a", new byte[100_000])));
        Deque<Runnable> helper = new ArrayDeque<>();
        state.shareWorkWith(List.<Executor>of(helper::add), 2_000);
        List<Long> read = new ArrayList<>();

        state.readInTurn(1, share -> share.keyCount(false), Runnable::run, read::add);
        commit(new Change.Put(Key.of("b"), KNOWN));
        assertThat(read).isEmpty();

        helper.remove().run();
        assertThat(read).containsExactly(1L);
    }

    /** Returns the size of its batch. */
    private int commit(Write write) {
        Decider.Draft draft = decider.begin(last, 0, 0);
        draft.decide(ScriptedGroup.asReceived(attempt(state.last(), List.of(), write)));
        byte[] batch = draft.finish();
        assertThat(apply(batch)).singleElement().isInstanceOf(Vote.Committed.class);
        return batch.length;
    }

    private void play(boolean keysHashAlike) {
        List<Key> keys = LongStream.range(0, keysHashAlike ? 100 : 3_000)
                .mapToObj(keysHashAlike ? LaggingSharesTest::collidingKey : Key.EMPTY::plusLong)
                .toList();
        assertThat(keys.get(0).hashCode() == keys.get(1).hashCode()).isEqualTo(keysHashAlike);
        Deque<byte[]> proposed = new ArrayDeque<>();
        for (int batch = 0; batch < (keysHashAlike ? 300 : 2_000); batch++) {
            Decider.Draft draft = decider.begin(last, 0, 0);
            for (int left = random.nextInt(100); left > 0; left--) {
                decideOne(draft, keys.get(random.nextInt(keys.size())), keys.get(random.nextInt(keys.size())));
            }
            proposed.add(draft.finish());
            while (proposed.size() > random.nextInt(4)) {
                apply(proposed.remove());
            }
        }
        proposed.forEach(this::apply);
        assertThat(state.last()).isEqualTo(last);
        for (Key key : keys) {
            assertThat(state.share(1).objectAt(key)).isEqualTo(objects.get(key));
            assertThat(state.share(1).lastWriteOf(key)).isEqualTo(times.getOrDefault(key, 0L));
        }
    }

    private void decideOne(Decider.Draft draft, Key read, Key key) {
        Write write = List.of(new Change.Delete(key), new Change.Put(key, UNKNOWN), new Write.Replace(key, KNOWN))
                .get(random.nextInt(3));
        long snapshot = last - random.nextInt(500);
        Command command = attempt(snapshot, random.nextBoolean() ? List.of(read) : List.of(), write);
        boolean isStale =
                !((Command.Validate) command).attempt().parts().get(0).reads().isEmpty()
                        && times.getOrDefault(read, 0L) > snapshot;
        boolean passes = !isStale && !(write instanceof Write.Replace && Arrays.equals(objects.get(key), UNKNOWN));
        long time = ScriptedGroup.tryCommit(draft, command);
        if (time == 0) {
            draft.decide(ScriptedGroup.asReceived(command));
        } else {
            assertThat(time).isEqualTo(passes ? last + 1 : 0);
        }
        if (passes) {
            last++;
            if (!(write instanceof Change.Delete)) {
                objects.put(key, write instanceof Change.Put ? UNKNOWN : KNOWN);
                times.put(key, last);
            } else if (objects.remove(key) != null) {
                times.put(key, last);
            }
        }
    }

    private Command attempt(long snapshot, List<Span> reads, Write write) {
        var part = new Part(1, reads, List.of(), List.of(write));
        return new Command.Validate(
                List.of(1), new Attempt(new TxId(1, 1, ++births), 1, 0, snapshot, 0, List.of(part)), false);
    }

    private List<@Nullable Vote> apply(byte[] batch) {
        return decider.onApplied(Applier.apply(state, state.index() + 1, batch));
    }

    /** Its second word undoes what its first does to the hash. */
    private static Key collidingKey(long number) {
        long product = ((2 * Long.BYTES) ^ number) * 0x9E3779B97F4A7C15L;
        return Key.wrap(ByteBuffer.allocate(2 * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(number)
                .putLong(product ^ (product >>> Integer.SIZE))
                .array());
    }
}
