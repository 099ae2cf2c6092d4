package dev.hawser.client.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContentsTest {
    private record Version(Contents contents, NavigableMap<Key, byte[]> model) {}

    private final List<Runnable> helperTasks = new ArrayList<>();
    private final ContentsEditor editor = new ContentsEditor(Pages.EMPTY, 1, helperTasks::add);
    private final NavigableMap<Key, byte[]> model = new TreeMap<>();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {5, 300, 6_000})
    void everyVersionStaysWhatASortedMapWouldHaveBeen(int keys) {
        List<Version> versions = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            // The share grows, drains and grows again, so pages are both cut and joined.
            int deletePercent = round / 10 == 2 ? 97 : 15;
            for (int i = random.nextInt(4) == 0 ? 3 : 2_000; i > 0; i--) {
                apply(randomChange(keyOf(random.nextInt(keys)), deletePercent));
            }
            versions.add(new Version(editor.freeze(), new TreeMap<>(model)));
        }

        for (int i = 1; i < versions.size(); i++) {
            checkLookUps(versions.get(i - 1), versions.get(i), keys);
        }
        for (int i = 1; i < versions.size(); i++) {
            checkOrder(versions.get(i - 1), versions.get(i), KeyRange.ALL);
            checkOrder(versions.get(random.nextInt(i)), versions.get(i), randomRange(keys));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 200})
    void versionsAreTheSameWhetherTheHelperFoldsInTimeOrLate(int framesPerHelping) {
        int keys = 3_000;
        int folds = 0;
        var before = new Version(editor.freeze(), new TreeMap<>(model));
        for (int frame = 1; frame <= 2_000; frame++) {
            for (int i = 0; i < 20; i++) {
                apply(randomChange(keyOf(random.nextInt(keys)), 5));
            }
            Contents contents = editor.freeze();
            if (frame % framesPerHelping == 0) {
                folds += helperTasks.size();
                helperTasks.forEach(Runnable::run);
                helperTasks.clear();
            }
            if (frame % 250 == 0) {
                var after = new Version(contents, new TreeMap<>(model));
                checkLookUps(before, after, keys);
                before = after;
            }
        }

        assertThat(folds).isGreaterThan(5);
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "20, 2"})
    void aTailIsLongerOnlyIfItsShareIsBusy(int changesPerVersion, int pageBytesPerTailByte) {
        int keys = 10_000;
        for (int i = 0; i < keys; i++) {
            apply(new Change.Put(keyOf(i), field("a", 100)));
        }
        long pageBytes = editor.fold().bytes();
        long changedBytes = 0;
        for (int folds = 0, i = 1; folds < 5; i++) {
            apply(new Change.Put(keyOf(random.nextInt(keys)), field("a", 100)));
            changedBytes += pageBytes / keys;
            if (i % changesPerVersion == 0) {
                editor.freeze();
            }
            if (!helperTasks.isEmpty()) {
                helperTasks.remove(0).run();
                changedBytes = ++folds < 5 ? 0 : changedBytes;
            }
        }

        assertThat(changedBytes).isCloseTo(pageBytes / pageBytesPerTailByte, withinPercentage(20));
    }

    @Test
    void aShareThatKeepsBeingFoldedEarlyGetsShortTailsAgain() {
        for (int i = 0; i < 60_000; i++) {
            apply(new Change.Put(keyOf(i % 10_000), field("a", 100)));
        }
        for (int i = 0; i < 3; i++) {
            apply(new Change.Put(keyOf(i), field("a", 100)));
            editor.fold();
        }

        apply(new Change.Put(keyOf(0), field("a", 100)));
        Contents.Sighting inFirstTail = Objects.requireNonNull(editor.freeze().sight(keyOf(0)));
        for (int i = 1; i < 100; i++) {
            apply(new Change.Put(keyOf(i), field("a", 100)));
        }

        // A sighting lasts as long as its tail.
        assertThat(editor.freeze().stillHas(inFirstTail)).isFalse();
    }

    @Test
    void versionsAreTheSameIfTheLoopOvertakesAHelperThatHasBegun() {
        int keys = 6_000;
        var before = new Version(editor.freeze(), new TreeMap<>(model));
        List<CompletableFuture<Void>> helpings = new ArrayList<>();
        for (int frame = 1; frame <= 1_000; frame++) {
            for (int i = 0; i < 100; i++) {
                apply(randomChange(keyOf(random.nextInt(keys)), 5));
            }
            editor.freeze();
            helperTasks.forEach(fold -> helpings.add(CompletableFuture.runAsync(fold)));
            if (!helperTasks.isEmpty() && random.nextBoolean()) {
                LockSupport.parkNanos(random.nextInt(1_000_000));
                editor.fold();
            }
            helperTasks.clear();
        }

        helpings.forEach(CompletableFuture::join);
        assertThat(helpings).isNotEmpty();
        checkLookUps(before, new Version(editor.freeze(), new TreeMap<>(model)), keys);
    }

    @Test
    void aHelperThatIsStuckIsGivenNoMoreFolds() {
        for (int frame = 1; frame <= 2_000; frame++) {
            for (int i = 0; i < 20; i++) {
                apply(randomChange(keyOf(random.nextInt(3_000)), 5));
            }
            editor.freeze();
        }

        assertThat(helperTasks).hasSize(1);
    }

    @Test
    void aRangesCountIsCarriedThroughPagesThatAreCutAndJoined() {
        List<KeyRange> ranges = List.of(KeyRange.ALL, randomRange(6_000), randomRange(6_000), randomRange(6_000));
        for (int round = 0; round < 40; round++) {
            for (int i = random.nextInt(4) == 0 ? 3 : 2_000; i > 0; i--) {
                apply(randomChange(keyOf(random.nextInt(6_000)), round / 10 == 2 ? 97 : 15));
            }
            Pages pages = editor.freeze().pages();
            for (KeyRange range : ranges) {
                assertThat(pages.count(range))
                        .isEqualTo(model.subMap(range.from(), range.to()).size());
            }
        }
    }

    @Test
    void leavingOutSupersededEntriesChangesNoVersion() {
        Supplier<Slice> nextEntry = () -> {
            var out = new ByteWriter();
            do {
                Key key = keyOf(1 + random.nextInt(2));
                Change change = random.nextInt(10) == 0 ? new Change.Add(key, 1) : randomChange(key, 10);
                change.write(out);
                model.compute(key, (unused, before) -> change.applyTo(before));
            } while (random.nextInt(4) == 0);
            return out.toSlice();
        };
        for (int frame = 0; frame < 5_000; frame++) {
            var before = new Version(editor.freeze(), new TreeMap<>(model));
            Slice first = nextEntry.get();
            Slice second = nextEntry.get();
            editor.apply(first);
            editor.apply(second);

            assertThat(editor.freeze().get(keyOf(1))).isEqualTo(model.get(keyOf(1)));
            assertThat(before.contents.get(keyOf(1))).isEqualTo(before.model.get(keyOf(1)));
        }
    }

    @Test
    void aSightingVouchesOnlyForVersionsThatHaveTheKey() {
        Key key = keyOf(1);
        List<Contents> versions = new ArrayList<>();
        for (int i = 0; i < 1_000; i++) {
            apply(randomChange(keyOf(random.nextInt(10)), 40));
            versions.add(editor.freeze());
        }

        int vouched = 0;
        for (Contents sighted : versions) {
            Contents.Sighting sighting = sighted.get(key) == null ? null : sighted.sight(key);
            for (Contents other : versions) {
                if (sighting != null && !other.equals(sighted) && other.stillHas(sighting)) {
                    assertThat(other.get(key)).isNotNull();
                    vouched++;
                }
            }
        }
        assertThat(vouched).isGreaterThan(versions.size());
    }

    @Test
    void askingForAKeyOfAnEmptyRangeLeavesTheTailLongAndMissesNoArrival() {
        KeyRange range = KeyRange.withPrefix(Key.of("m"));
        Contents empty = editor.freeze();
        for (int frame = 0; frame < 500; frame++) {
            for (int i = 0; i < 20; i++) {
                apply(randomChange(keyOf(random.nextInt(3_000)), 5));
            }
            empty = editor.freeze();
            assertThat(empty.anyKeyIn(range)).isNull();
        }
        // Only a long tail is given to the helper.
        assertThat(helperTasks).isNotEmpty();

        apply(new Change.Add(Key.of("m"), 1));

        assertThat(editor.freeze().anyKeyIn(range)).isEqualTo(Key.of("m"));
        assertThat(empty.anyKeyIn(range)).isNull();
    }

    @Test
    void aHotCounterIsRightInEveryVersion() {
        List<Contents> versions = new ArrayList<>();
        for (int i = 0; i < 1_000; i++) {
            apply(new Change.Add(keyOf(1), 1));
            versions.add(editor.freeze());
        }

        for (int i = 0; i < versions.size(); i++) {
            assertThat(Counter.valueOf(versions.get(i).get(keyOf(1)))).isEqualTo(i + 1);
        }
    }

    @Test
    void aReaderOnAnotherThreadSeesWholeVersionsWhileTheTailGrows() {
        var latest = new AtomicReference<>(editor.freeze());
        var writing = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 200_000; i++) {
                apply(new Change.Add(keyOf(0), 1));
                apply(new Change.Add(keyOf(1 + i % 20), -1));
                latest.set(editor.freeze());
            }
        });

        while (!writing.isDone()) {
            Contents version = Objects.requireNonNull(latest.get());
            long sum = 0;
            for (int key = 0; key <= 20; key++) {
                sum += Counter.valueOf(version.get(keyOf(key)));
            }
            assertThat(sum).isZero();
        }
        writing.join();
    }

    @Test
    void aQueueThatIsDrainedLeavesNoPagesBehind() {
        for (int i = 0; i < 20_000; i++) {
            apply(new Change.Put(Key.of("q").plusLong(i), field("a", 100)));
            apply(new Change.Delete(Key.of("q").plusLong(i - 500)));
        }

        assertThat(editor.fold().size()).isEqualTo(500);
        assertThat(editor.fold().byBound.size()).isLessThan(30);
    }

    private void checkLookUps(Version before, Version after, int keys) {
        for (int number = 0; number < keys; number++) {
            Key key = keyOf(number);
            assertThat(Arrays.equals(after.contents.get(key), after.model.get(key)))
                    .isTrue();
            assertThat(before.contents.isSameIn(after.contents, key)).isEqualTo(isSame(before, after, key));
        }
    }

    private static void checkOrder(Version before, Version after, KeyRange range) {
        Pages pages = after.contents.pages();
        NavigableMap<Key, byte[]> expected = after.model.subMap(range.from(), true, range.to(), false);
        List<Key> scanned = new ArrayList<>();
        for (PageCursor cursor = pages.scan(range); cursor.next(); ) {
            scanned.add(cursor.key());
            assertThat(Arrays.equals(cursor.value(), expected.get(cursor.key())))
                    .isTrue();
        }
        assertThat(scanned).isEqualTo(List.copyOf(expected.keySet()));
        assertThat(pages.size()).isEqualTo(after.model.size());
        assertThat(pages.lastIn(range)).isEqualTo(expected.isEmpty() ? null : expected.lastKey());

        Set<Key> changed = new TreeSet<>(before.model.keySet());
        changed.addAll(after.model.keySet());
        changed.removeIf(key -> !range.contains(key) || isSame(before, after, key));
        List<Key> visited = new ArrayList<>();
        before.contents.pages().diff(pages, range, visited::add);
        assertThat(visited).isEqualTo(List.copyOf(changed));
    }

    private static boolean isSame(Version before, Version after, Key key) {
        return Arrays.equals(before.model.get(key), after.model.get(key));
    }

    private void apply(Change change) {
        var out = new ByteWriter();
        change.write(out);
        editor.apply(out.toSlice());
        model.compute(change.key(), (key, before) -> change.applyTo(before));
    }

    private Change randomChange(Key key, int deletePercent) {
        if (random.nextInt(100) < deletePercent) {
            return new Change.Delete(key);
        }
        int bytes = random.nextInt(300) == 0 ? 6_000 : 1 + random.nextInt(90);
        return random.nextInt(4) == 0
                ? new Change.Put(key, field("a", bytes))
                : new Change.Patch(key, field("f" + random.nextInt(3), bytes));
    }

    private KeyRange randomRange(int keys) {
        Key one = keyOf(random.nextInt(keys));
        Key other = keyOf(random.nextInt(keys));
        return one.compareTo(other) < 0 ? new KeyRange(one, other) : new KeyRange(other, one.successor());
    }

    private byte[] field(String name, int bytes) {
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        return Fields.of(name, value);
    }

    /** Some keys are prefixes of others, and one is empty. */
    private static Key keyOf(int number) {
        return number == 0 ? Key.EMPTY : Key.of((number % 2 == 0 ? "containers/" : "s") + number);
    }
}
