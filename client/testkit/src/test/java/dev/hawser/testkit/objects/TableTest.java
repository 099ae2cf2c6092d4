package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Table;
import dev.hawser.Table.Row;
import dev.hawser.Transaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest extends TwoProcesses {
    record Box(@Nullable String owner, int feet, double tons) {}

    private static final Comparator<Box> ORDER =
            Comparator.comparingInt(Box::feet).reversed();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itAgreesWithAScanInAnySnapshotAndAmidWrites(long seed) throws Exception {
        var random = new Random(seed);
        List<SharedMap<Integer, Box>> maps = List.of(boxesIn(berth), boxesIn(yard));
        Table<Integer, Box> table = Table.of(List.of(maps.get(1), maps.get(0)))
                .where(box -> box.owner != null)
                .orderBy(ORDER)
                .summing("tons", Box::tons);
        Consumer<ReadContext> compare = context -> {
            List<Row<Integer, Box>> all = new ArrayList<>();
            maps.forEach(map -> map.entries(context).forEach((key, box) -> all.add(new Row<>(map, key, box))));
            all.removeIf(row -> row.value().owner == null);
            all.sort(Comparator.comparing(Row::value, ORDER));
            int from = random.nextInt(all.size() + 5);
            int count = random.nextInt(4) == 0 ? Integer.MAX_VALUE : random.nextInt(30);
            assertThat(table.page(context, from, count))
                    .isEqualTo(all.stream().skip(from).limit(count).toList());
            Collections.reverse(all);
            assertThat(table.pageBackwards(context, from, count))
                    .isEqualTo(all.stream().skip(from).limit(count).toList());
            assertThat(table.size(context)).isEqualTo(all.size());
            assertThat(table.sum(context, "tons"))
                    .isEqualByComparingTo(all.stream()
                            .map(row -> BigDecimal.valueOf(row.value().tons))
                            .reduce(BigDecimal.ZERO, BigDecimal::add));
        };
        List<Snapshot> snapshots = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            us.run(tx -> {
                for (int i = 0; i < 10; i++) {
                    var box = new Box(random.nextInt(4) == 0 ? null : "a", random.nextInt(9), random.nextGaussian());
                    maps.get(random.nextInt(2)).put(tx, random.nextInt(200), box);
                    maps.get(random.nextInt(2)).delete(tx, random.nextInt(400));
                }
                compare.accept(tx);
            });
            snapshots.add(us.snapshot());
            compare.accept(snapshots.get(random.nextInt(snapshots.size())));
        }
        assertThat(table.size(us.snapshot())).isGreaterThan(100);
        try (Hawser stranger = cluster.connect()) {
            stranger.fetch(now -> {
                compare.accept(now);
                return true;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 50_000})
    void aChangeCostsALogarithm(int size) throws Exception {
        var calls = new AtomicInteger();
        us.run(tx -> IntStream.range(0, size).forEach(i -> boxesIn(yard).put(tx, i, new Box("a", i, 1))));
        Table<Integer, Box> table = Table.of(boxesIn(yard))
                .where(box -> calls.incrementAndGet() > 0)
                .orderBy((a, b) -> {
                    calls.incrementAndGet();
                    return ORDER.compare(a, b);
                });
        assertThat(table.size(us.snapshot())).isEqualTo(size);
        calls.set(0);

        us.run(tx -> boxesIn(yard).put(tx, 0, new Box("a", size, 1)));

        assertThat(table.page(us.snapshot(), 0, 2)).extracting(Row::key).containsExactly(0, size - 1);
        assertThat(calls.get()).isBetween(1, 80);
    }

    @Test
    void itConflictsWithAWriterOfAnyOfItsMaps() {
        Table<Integer, Box> table = Table.of(List.of(boxesIn(yard), boxesIn(berth)));
        Consumer<Transaction> ours = tx -> yard.map("seen", Integer.class).put(tx, "a", table.size(tx));

        assertNoConflict(ours, tx -> berth.counter("other").add(tx, 1));
        assertConflict(ours, tx -> boxesIn(berth).put(tx, 1, new Box("a", 20, 1)));
    }

    @Test
    void anEntryThatAFunctionCannotTakeIsNamedAndLeftOutOnlyOnRequest() throws Exception {
        SharedMap<Integer, Box> boxes = boxesIn(yard);
        Table<Integer, Box> table = Table.of(boxes)
                .orderBy(Comparator.comparing(box -> Objects.requireNonNull(box.owner)))
                .summing("tons", Box::tons);
        us.run(tx -> {
            boxes.put(tx, 1, new Box(null, 20, 1));
            boxes.put(tx, 2, new Box("a", 20, Double.NaN));
            boxes.put(tx, 3, new Box("b", 20, 100));
        });

        assertThatThrownBy(() -> table.size(us.snapshot()))
                .isInstanceOf(MappingException.class)
                .hasMessageContaining("boxes/1");
        assertThat(table.unreadable(us.snapshot())).hasSize(2);
        assertThat(table.skippingUnreadable().sum(us.snapshot(), "tons")).hasToString("100");

        us.run(tx -> List.of(1, 2).forEach(key -> boxes.put(tx, key, new Box("c", 20, 0.1))));
        assertThat(table.sum(us.snapshot(), "tons")).hasToString("100.2");
        assertThatThrownBy(() -> table.sum(us.snapshot(), "kg")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> Table.of(List.of(boxes, boxesIn(yard)))).isInstanceOf(IllegalArgumentException.class);
    }

    private static SharedMap<Integer, Box> boxesIn(Share share) {
        return share.map("boxes", Integer.class, Box.class);
    }
}
