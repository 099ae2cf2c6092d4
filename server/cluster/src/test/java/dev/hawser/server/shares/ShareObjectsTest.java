package dev.hawser.server.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareObjectsTest {
    private ShareObjects share = new ShareObjects();
    private final ChangeQueue queue = new ChangeQueue(id -> share);

    // What the share should hold, worked out with plain maps.
    private final NavigableMap<Key, byte[]> objects = new TreeMap<>();
    private final NavigableMap<Key, Long> times = new TreeMap<>();

    private SplittableRandom random = new SplittableRandom(0);
    private String prefix = "";
    private int keyCount = 3000;
    private long time = 100;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18})
    void agreesWithPlainMapsWhileFrozenCopiesAndForksStayAsTheyWere(int seed) {
        random = new SplittableRandom(seed);
        prefix = "k".repeat(List.of(0, 130, 1000).get(seed % 3));
        keyCount = List.of(12, 200, 3000).get((seed - 1) / 3 % 3);
        share = seed > 9 ? ShareObjects.withLargePages() : share;
        List<Runnable> laterChecks = new ArrayList<>();
        for (int round = 0; round < 150; round++) {
            int deletePercent = round / 25 % 3 == 2 ? 90 : 15;
            for (int left = random.nextInt(200); left > 0; left--) {
                apply(randomChange(deletePercent), random.nextInt(10) > 0);
            }
            queue.flush();
            for (int look = 0; look < 5; look++) {
                checkLookUps();
            }
            if (random.nextInt(12) == 0) {
                laterChecks.add(random.nextBoolean() ? freeze() : fork());
            }
        }
        freeze().run();
        laterChecks.forEach(Runnable::run);
    }

    /** The twin is frozen and asked for ranges, so it keeps its deletes in the tree, and copies its pages. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void imagesAndStretchesHaveTheBytesOfAFrozenCopy(int seed) {
        random = new SplittableRandom(seed);
        prefix = "k".repeat(List.of(0, 12, 1000).get(seed % 3));
        keyCount = seed % 2 == 0 ? 40 : 3000;
        share = ShareObjects.withLargePages();
        var twin = new ShareObjects();
        List<BooleanSupplier> readers = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            for (int left = random.nextInt(100); left > 0; left--) {
                Change change = randomChange(round / 25 % 3 == 2 ? 80 : 30);
                if (seed > 6 || !(change instanceof Change.Patch patch) || patch.fields().length < 500) {
                    long at =
                            seed > 9 && random.nextInt(seed == 12 ? 3 : 200) == 0 ? time - random.nextInt(90) : ++time;
                    twin.apply(change, at);
                    share.apply(change, at);
                }
            }
            ShareCopy copy = twin.freeze();
            switch (random.nextInt(12)) {
                case 0, 1 -> readers.add(readerOf(share.beginImage(), copy.chunks(3000)));
                case 2, 3, 4 -> readers.removeIf(reader -> !reader.getAsBoolean());
                case 5 -> {
                    readers.forEach(ShareObjectsTest::readToEnd);
                    readers.clear();
                }
                case 6 -> {
                    long through = time - random.nextInt(seed % 4 < 2 ? 100 : 5000);
                    twin.forgetDeletesThrough(through);
                    share.forgetDeletesThrough(through);
                }
                case 7 -> {
                    if (random.nextInt(5) == 0) {
                        assertThat(share.writtenAfter(KeyRange.ALL, time - 20))
                                .isEqualTo(twin.writtenAfter(KeyRange.ALL, time - 20));
                    }
                }
                default -> {
                    Key from = key(random.nextInt(keyCount));
                    boolean withDeletes = random.nextInt(4) > 0;
                    assertThat(share.stretchFrom(from, 3000, withDeletes))
                            .usingRecursiveComparison()
                            .ignoringFields("next.hash")
                            .isEqualTo((withDeletes ? copy : copy.withoutDeletes()).stretchFrom(from, 3000));
                }
            }
            Key key = key(random.nextInt(keyCount));
            assertThat(share.lastWriteOf(key)).isEqualTo(twin.lastWriteOf(key));
            assertThat(share.horizon()).isEqualTo(twin.horizon());
            assertThat(share.leastBytes()).isEqualTo(twin.leastBytes());
        }
        readers.forEach(ShareObjectsTest::readToEnd);
    }

    @Test
    void anImageHasNoPageCopiedBeforeBetweenOrAfterItsChunks() {
        share = ShareObjects.withLargePages();
        for (int number = 0; number < 1000; number++) {
            share.apply(new Change.Put(key(number), Fields.of("a", new byte[100])), ++time);
        }
        long before = share.editor().releasedBytes();
        ShareImage image = share.beginImage();
        var hasBegun = new AtomicBoolean();
        for (int pass = 0; pass < 3; pass++) {
            for (int number = 0; number < 1000; number++) {
                share.apply(new Change.Put(key(number), Fields.of("b", new byte[100])), ++time);
            }
            readToEnd(() -> image.writeNext(new ByteWriter(), 3000) && hasBegun.getAndSet(true));
        }
        assertThat(share.editor().releasedBytes()).isEqualTo(before);
    }

    @Test
    void aCopyThatIsFrozenWhileAnImageIsReadStaysAsItWas() {
        apply(new Change.Put(key(1), Fields.of("a", new byte[] {1})), false);
        ShareImage image = share.beginImage();
        image.writeNext(new ByteWriter(), 3000);
        Runnable check = freeze();
        readToEnd(() -> image.writeNext(new ByteWriter(), 3000));
        apply(new Change.Put(key(1), Fields.of("a", new byte[] {2})), false);

        check.run();
    }

    @Test
    void anImageMayBeReadWhileAnotherThreadWrites() {
        share = ShareObjects.withLargePages();
        var twin = new ShareObjects();
        var reading = CompletableFuture.runAsync(() -> {});
        for (int left = 200_000; left > 0; left--) {
            Key key = key(random.nextInt(keyCount));
            Change change = random.nextInt(4) == 0
                    ? new Change.Delete(key)
                    : new Change.Put(key, Fields.of("a", Values.ofLong(random.nextInt(100_000))));
            twin.apply(change, ++time);
            share.apply(change, time);
            if (left % 1000 == 0) {
                reading.join();
                BooleanSupplier reader =
                        readerOf(share.beginImage(), twin.freeze().chunks(3000));
                reading = CompletableFuture.runAsync(() -> readToEnd(reader));
            }
        }
        reading.join();
    }

    /** Returns what compares the next chunk of an image, and tells whether there was one. */
    @Test
    void aKeyIsLookedUpWhileAWriterThatHoldsTheLockStandsStill() {
        apply(new Change.Put(key(1), Fields.NONE), true);
        queue.flush();

        ShareObjects locked = share;
        synchronized (locked) {
            assertThat(CompletableFuture.supplyAsync(() -> List.of(has(key(1)), has(key(2)))))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(List.of(true, false));
        }
    }

    /** Every fourth key stays, the one after it never comes, and the others come, grow, shrink and go. */
    @ParameterizedTest
    @ValueSource(ints = {8, 60, 1000})
    void aKeyIsFoundWhileAnotherThreadMovesItsNeighbours(int keys) {
        share = ShareObjects.withLargePages();
        for (int number = 0; number < keys; number += 4) {
            apply(new Change.Put(key(number), Fields.NONE), false);
        }
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int step = 0; step < 300_000; step++) {
                Key key = key(random.nextInt(keys) | 2);
                boolean deletes = random.nextInt(10) < (step / 2000 % 2 == 0 ? 2 : 9);
                apply(deletes ? new Change.Delete(key) : new Change.Patch(key, randomPatch()), true);
            }
        });

        int wrongAnswers = 0;
        for (int number = 0; !writing.isDone(); number = (number + 4) % keys) {
            wrongAnswers += has(key(number)) && !has(key(number + 1)) ? 0 : 1;
        }
        writing.join();
        assertThat(wrongAnswers).isZero();
    }

    private boolean has(Key key) {
        return share.has(key.bytes(), 0, key.length(), key.hashCode());
    }

    private static BooleanSupplier readerOf(ShareImage image, ShareCopy.Chunks expected) {
        return () -> {
            var out = new ByteWriter();
            boolean hasMore = image.writeNext(out, 3000);
            assertThat(hasMore).isEqualTo(expected.hasNext());
            assertThat(out.toArray()).isEqualTo(hasMore ? expected.next() : new byte[0]);
            return hasMore;
        };
    }

    private static void readToEnd(BooleanSupplier reader) {
        for (boolean hasMore = true; hasMore; ) {
            hasMore = reader.getAsBoolean();
        }
    }

    @Test
    void findsALateWriteInARangeAfterMorePagesHaveBeenWrittenThanItListsAsLagging() {
        keyCount = 20_000;
        for (int number = 0; number < keyCount; number++) {
            apply(new Change.Put(key(number), Fields.of("a", new byte[1500])), true);
        }
        queue.flush();
        for (int look = 0; look < 100; look++) {
            checkLookUps();
        }
    }

    @Test
    void aPatchGivesTheSameBytesInPlaceAsAMergeEvenIfTheObjectHasPaddedLengths() {
        for (byte[] padded : List.of(new byte[] {-127, 0, 'a', 1, 7}, new byte[] {1, 'a', -127, 0, 7})) {
            apply(new Change.Put(key(1), padded), true);
            apply(new Change.Patch(key(1), Fields.of("a", new byte[] {8})), true);
            queue.flush();
            assertThat(share.objectAt(key(1))).containsExactly(1, 'a', 1, 8);
        }
    }

    @Test
    void countsWhatAFrozenCopyAloneKeepsAlive() {
        for (int number = 0; number < 1000; number++) {
            apply(new Change.Put(key(number), Fields.of("a", new byte[number == 0 ? 100_000 : 100])), false);
        }
        share.freeze();
        long before = share.releasedBytes();
        for (int number = 0; number < 1000; number += 10) {
            apply(new Change.Delete(key(number)), false);
        }
        assertThat(share.releasedBytes() - before).isBetween(200_000L, 300_000L);
    }

    private void apply(Change change, boolean isEncoded) {
        Key key = change.key();
        long at = change instanceof Change.Add ? time - random.nextInt(50) : ++time;
        byte[] before = objects.remove(key);
        byte[] after = change.applyTo(before);
        if (after != null) {
            objects.put(key, after);
        }
        if (before != null || after != null) {
            times.put(key, before == null ? at : Math.max(at, times.getOrDefault(key, 0L)));
        }
        if (isEncoded) {
            var out = new ByteWriter().writeByte(0);
            change.write(out);
            queue.add(1, at, out.array(), 1, out.size());
        } else {
            queue.flush();
            assertThat(share.apply(change, at)).isEqualTo(before != null || after != null);
        }
    }

    private void checkLookUps() {
        Key key = key(random.nextInt(keyCount));
        assertThat(has(key)).isEqualTo(objects.containsKey(key));
        assertThat(share.objectAt(key)).isEqualTo(objects.get(key));
        assertThat(share.lastWriteOf(key)).isEqualTo(times.getOrDefault(key, 0L));
        assertThat(share.objects().size()).isEqualTo(objects.size());

        int from = random.nextInt(keyCount);
        var range = new KeyRange(key(from), key(from + 1 + random.nextInt(random.nextBoolean() ? 5 : keyCount)));
        var inRange = objects.subMap(range.from(), true, range.to(), false);
        assertThat(share.objects().firstIn(range)).isEqualTo(inRange.ceilingKey(range.from()));
        assertThat(share.objects().lastIn(range)).isEqualTo(inRange.floorKey(range.to()));

        long snapshot = Math.max(0, time - random.nextInt(random.nextBoolean() ? 10 : keyCount));
        List<Key> later = times.subMap(range.from(), range.to()).entrySet().stream()
                .filter(write -> write.getValue() > snapshot)
                .map(Map.Entry::getKey)
                .toList();
        Key found = share.writtenAfter(range, snapshot);
        assertThat(found == null ? later.isEmpty() : later.contains(found))
                .as("%s was written after %s", found, snapshot)
                .isTrue();
    }

    /** Returns a check that a copy which is frozen now is still the same, also once it has gone through its chunks. */
    private Runnable freeze() {
        ShareCopy copy = share.freeze();
        var expected = new TreeMap<>(objects);
        var expectedTimes = new TreeMap<>(times);
        long leastBytes = share.leastBytes();
        return () -> {
            checkHolds(copy.objects(), expected);
            var loaded = new ShareObjects();
            copy.chunks(5000).forEachRemaining(chunk -> loaded.load(new ByteReader(chunk)));
            checkHolds(loaded.objects(), expected);
            expectedTimes.forEach(
                    (key, at) -> assertThat(loaded.lastWriteOf(key)).isEqualTo(at));
            assertThat(loaded.leastBytes()).isEqualTo(leastBytes);
        };
    }

    private Runnable fork() {
        ObjectEditor fork = share.copyOfObjects();
        var expected = new TreeMap<>(objects);
        for (int left = 100; left > 0; left--) {
            Change change = randomChange(30);
            fork.apply(change);
            expected.compute(change.key(), (key, before) -> change.applyTo(before));
        }
        return () -> checkHolds(fork.table(), expected);
    }

    private static void checkHolds(ObjectTable table, NavigableMap<Key, byte[]> expected) {
        ObjectTable.Walk walk = table.scan(KeyRange.ALL);
        expected.forEach((key, object) -> {
            assertThat(walk.next()).isTrue();
            assertThat(walk.key()).isEqualTo(key);
            assertThat(walk.value()).isEqualTo(object);
        });
        assertThat(walk.next()).isFalse();
    }

    private Change randomChange(int deletePercent) {
        Key key = key(random.nextInt(keyCount));
        if (random.nextInt(100) < deletePercent) {
            return new Change.Delete(key);
        }
        return switch (random.nextInt(8)) {
            case 0 -> new Change.Add(key, random.nextInt());
            case 1, 2 -> new Change.Put(key, Fields.merge(Fields.NONE, randomPatch()));
            default -> new Change.Patch(key, randomPatch());
        };
    }

    /** Most values have one length, so that many patches fit in place, and some only in part. */
    private byte[] randomPatch() {
        var out = new ByteWriter();
        for (String name : List.of("a", "b", "c")) {
            int kind = random.nextInt(20);
            byte[] value =
                    new byte[kind == 0 ? random.nextInt(4000) : kind < 3 ? 200 : kind < 8 ? random.nextInt(4) : 8];
            random.nextBytes(value);
            if (random.nextBoolean()) {
                out.writeString(name).writeBytes(value);
            }
        }
        return out.toArray();
    }

    private Key key(int number) {
        return Key.of(prefix).plusLong(number);
    }
}
