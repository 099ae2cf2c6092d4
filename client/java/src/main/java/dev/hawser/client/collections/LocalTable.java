package dev.hawser.client.collections;

import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.SharedMap;
import dev.hawser.Table;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Projection} of each of its maps, all of whose rows are in one {@link Ranking}. */
public final class LocalTable<K, V> implements Table<K, V> {
    /** A sum is as long as the distance between its terms' digits, and one stored decimal could make that a billion. */
    private static final int MAX_SCALE = 1_000;

    private final List<StoredMap<K, V>> maps;
    private final Predicate<V> test;
    private final Comparator<? super V> order;
    private final Map<String, Function<? super V, ? extends @Nullable Number>> terms;
    private final boolean skipsUnreadable;
    private final List<Projection<K, V, Kept<V>>> projections = new ArrayList<>();
    private final Ranking<Kept<V>> rows;
    private final List<BigDecimal> sums;

    /** Its value is never handed out, as an array in it could be changed. */
    private record Kept<V>(int map, Key key, V value, List<BigDecimal> terms) {}

    private LocalTable(
            List<StoredMap<K, V>> maps,
            Predicate<V> test,
            Comparator<? super V> order,
            Map<String, Function<? super V, ? extends @Nullable Number>> terms,
            boolean skipsUnreadable) {
        this.maps = maps;
        this.test = test;
        this.order = order;
        this.terms = terms;
        this.skipsUnreadable = skipsUnreadable;
        rows = new Ranking<>(Comparator.<Kept<V>, V>comparing(Kept::value, order)
                .thenComparingInt(Kept::map)
                .thenComparing(Kept::key));
        sums = new ArrayList<>(Collections.nCopies(terms.size(), BigDecimal.ZERO));
        for (StoredMap<K, V> map : maps) {
            int index = projections.size();
            projections.add(
                    new Projection<>(map, "table", (key, value) -> add(index, key, value), (key, row) -> remove(row)));
        }
    }

    public static <K, V> Table<K, V> of(Collection<SharedMap<K, V>> given) {
        List<StoredMap<K, V>> maps = given.stream()
                .sorted(Comparator.<SharedMap<K, V>, String>comparing(SharedMap::share)
                        .thenComparing(SharedMap::name))
                .map(map -> (StoredMap<K, V>) map)
                .toList();
        if (maps.stream()
                        .map(map -> List.of(map.share(), map.name()))
                        .distinct()
                        .count()
                < maps.size()) {
            throw new IllegalArgumentException("A table cannot have a map twice.");
        }
        return new LocalTable<>(maps, value -> true, (unusedOne, unusedOther) -> 0, Map.of(), false);
    }

    @Override
    public Table<K, V> where(Predicate<? super V> further) {
        return new LocalTable<>(maps, test.and(further), order, terms, skipsUnreadable);
    }

    @Override
    public Table<K, V> orderBy(Comparator<? super V> other) {
        return new LocalTable<>(maps, test, other, terms, skipsUnreadable);
    }

    @Override
    public Table<K, V> summing(String name, Function<? super V, ? extends @Nullable Number> term) {
        var more = new LinkedHashMap<>(terms);
        more.put(Objects.requireNonNull(name), Objects.requireNonNull(term));
        return new LocalTable<>(maps, test, order, more, skipsUnreadable);
    }

    @Override
    public Table<K, V> skippingUnreadable() {
        return new LocalTable<>(maps, test, order, terms, true);
    }

    @Override
    public List<Row<K, V>> page(ReadContext context, int from, int count) {
        StoredList.requireSlice(from, count);
        return read(context, in(context, skipsUnreadable, () -> rows.slice(from, (long) from + count)));
    }

    @Override
    public List<Row<K, V>> pageBackwards(ReadContext context, int from, int count) {
        StoredList.requireSlice(from, count);
        List<Kept<V>> page = in(
                context,
                skipsUnreadable,
                () -> rows.slice((long) rows.size() - from - count, (long) rows.size() - from));
        Collections.reverse(page);
        return read(context, page);
    }

    @Override
    public int size(ReadContext context) {
        return in(context, skipsUnreadable, rows::size);
    }

    @Override
    public BigDecimal sum(ReadContext context, String name) {
        int index = List.copyOf(terms.keySet()).indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException(
                    "This table has no sum '" + name + "'. Keep the table that summing returns.");
        }
        BigDecimal sum = in(context, skipsUnreadable, () -> sums.get(index)).stripTrailingZeros();
        return sum.scale() < 0 ? sum.setScale(0) : sum;
    }

    @Override
    public List<MappingException> unreadable(ReadContext context) {
        return in(
                context,
                true,
                () -> projections.stream()
                        .flatMap(each -> each.unreadable.values().stream())
                        .toList());
    }

    /** Reads first and locks afterwards, since a read may wait for a fetch. */
    private <T> T in(ReadContext context, boolean skips, Supplier<T> answer) {
        List<Pages> versions = new ArrayList<>(maps.size());
        for (StoredMap<K, V> map : maps) {
            ShareReader reader = map.reader(context);
            reader.dependOn(map.keys.range());
            versions.add(reader.pages());
        }
        synchronized (rows) {
            for (int i = 0; i < maps.size(); i++) {
                projections.get(i).moveTo(versions.get(i));
                if (!skips) {
                    projections.get(i).requireAllReadable();
                }
            }
            return answer.get();
        }
    }

    private List<Row<K, V>> read(ReadContext context, List<Kept<V>> page) {
        return page.stream()
                .map(row -> {
                    StoredMap<K, V> map = maps.get(row.map);
                    K key = map.keysIn(map.reader(context)).at(row.key);
                    return new Row<>(map, key, map.require(context, key));
                })
                .toList();
    }

    private @Nullable Kept<V> add(int map, Key key, V value) {
        if (!test.test(value)) {
            return null;
        }
        // A value that the comparator cannot take must fail now, and not when later rows are compared with it.
        var unused = order.compare(value, value);
        var row = new Kept<>(
                map,
                key,
                value,
                terms.values().stream().map(term -> exact(term.apply(value))).toList());
        rows.add(row);
        for (int i = 0; i < sums.size(); i++) {
            sums.set(i, sums.get(i).add(row.terms.get(i)));
        }
        return row;
    }

    private void remove(Kept<V> row) {
        rows.remove(row);
        for (int i = 0; i < sums.size(); i++) {
            sums.set(i, sums.get(i).subtract(row.terms.get(i)));
        }
    }

    private static BigDecimal exact(@Nullable Number term) {
        if (term == null || term instanceof Long || term instanceof Integer) {
            return BigDecimal.valueOf(term == null ? 0 : term.longValue());
        }
        BigDecimal decimal = term instanceof BigDecimal given ? given : new BigDecimal(term.toString());
        if (decimal.scale() > MAX_SCALE || decimal.scale() < -MAX_SCALE) {
            throw new ArithmeticException("a term's last digit is over " + MAX_SCALE + " places from the point");
        }
        return decimal;
    }
}
