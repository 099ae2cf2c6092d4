package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.host.imports.Batches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The types that one field, or one part of a tuple key, has in a map of the cluster, and in the rows of a table that go there. Each has the key of an example.
 */
record HeldTypes(String share, String field, Map<CsvColumn.Type, Key> inMap, Map<CsvColumn.Type, Key> inTable) {
    /** The members of a sealed type may each give a name another type. */
    private record Field(@Nullable ByteBuffer member, String name, boolean isOfKey) {}

    /** Returns them for each of the fields and each map that has it both in the cluster and in the spool. */
    static List<HeldTypes> find(
            List<String> fields, List<String> parts, Spool spool, Hawser hawser, Generations generations) {
        List<HeldTypes> found = new ArrayList<>();
        for (List<ListedShare> batch : Filling.batchesBySize(spool.shares(), spool)) {
            List<ListedShare> existing = batch.stream()
                    .filter(share -> generations.exists(share.name()) && !generations.isClosed(share.name()))
                    .toList();
            if (!existing.isEmpty() && (!fields.isEmpty() || parts.size() > 1)) {
                List<Share> opened = generations.open(existing);
                for (ListedShare share : existing) {
                    Pages held = Batches.heldIn(hawser, share.name());
                    found.addAll(compare(share.name(), fields, parts, held, spool.read(share)));
                }
                opened.forEach(Share::close);
            }
        }
        return found;
    }

    /** Tells whether the maps that the spool has already hold more than half of these fields in the cluster. */
    static boolean hasMostOf(List<String> fields, Spool spool, HawserClient hawser) {
        var generations = new Generations(
                hawser, spool.shares().stream().map(ListedShare::name).toList(), 0);
        long held = find(fields, List.of(), spool, hawser, generations).stream()
                .map(HeldTypes::field)
                .distinct()
                .count();
        return 2 * held > fields.size();
    }

    private static List<HeldTypes> compare(
            String share, List<String> fields, List<String> parts, Pages held, Pages wanted) {
        List<HeldTypes> found = new ArrayList<>();
        for (Key key = wanted.firstIn(KeyRange.ORDINARY); key != null; ) {
            KeyRange map = InOrder.rangeOf(CollectionKey.owning(key), key);
            Map<Field, Map<CsvColumn.Type, Key>> inMap = typesIn(held, map, fields, parts, HeldTypes::typeOf);
            if (!inMap.isEmpty()) {
                typesIn(wanted, map, fields, parts, HeldTypes::typeOfCell).forEach((field, inTable) -> {
                    if (inMap.containsKey(field)) {
                        found.add(new HeldTypes(share, field.name, inMap.get(field), inTable));
                    }
                });
            }
            key = wanted.firstIn(new KeyRange(map.to(), Key.RESERVED));
        }
        return found;
    }

    private static Map<Field, Map<CsvColumn.Type, Key>> typesIn(
            Pages pages,
            KeyRange map,
            List<String> fields,
            List<String> parts,
            Function<Slice, CsvColumn.Type> typeOf) {
        Map<Field, Map<CsvColumn.Type, Key>> types = new LinkedHashMap<>();
        InOrder.scan(pages, map, (key, object) -> {
            CollectionKey owner = parts.size() > 1 ? CollectionKey.owning(key) : null;
            List<?> tuple = owner == null ? List.of() : owner.partsOf(key);
            for (int i = 0; i < Math.min(tuple.size(), parts.size()); i++) {
                types.computeIfAbsent(
                                new Field(null, parts.get(i), true), unused -> new EnumMap<>(CsvColumn.Type.class))
                        .putIfAbsent(typeOfPart(tuple.get(i)), key);
            }
            Slice named = Fields.find(object, "$type");
            ByteBuffer member = named == null ? null : ByteBuffer.wrap(named.array(), named.offset(), named.length());
            for (String field : fields) {
                Slice value = Fields.find(object, field);
                if (value != null && !Tag.NULL.marks(value)) {
                    types.computeIfAbsent(
                                    new Field(member, field, false), unused -> new EnumMap<>(CsvColumn.Type.class))
                            .putIfAbsent(typeOf.apply(value), key);
                }
            }
        });
        return types;
    }

    private static CsvColumn.Type typeOfPart(Object part) {
        return part instanceof String
                ? CsvColumn.Type.TEXT
                : part instanceof Number ? CsvColumn.Type.INTEGER : CsvColumn.Type.UUID;
    }

    /** A cell without a fraction is a decimal only for the sake of other rows, which may go to another map. */
    private static CsvColumn.Type typeOfCell(Slice value) {
        return Tag.DECIMAL.marks(value) && Values.toDecimal(value).scale() == 0
                ? CsvColumn.Type.INTEGER
                : typeOf(value);
    }

    private static CsvColumn.Type typeOf(Slice value) {
        return switch (Tag.of(value)) {
            case STRING -> CsvColumn.Type.TEXT;
            case INTEGER -> CsvColumn.Type.INTEGER;
            case FLOAT -> CsvColumn.Type.NUMBER;
            case DECIMAL -> CsvColumn.Type.DECIMAL;
            case FALSE, TRUE -> CsvColumn.Type.BOOLEAN;
            case INSTANT -> CsvColumn.Type.INSTANT;
            case DURATION -> CsvColumn.Type.DURATION;
            case UUID -> CsvColumn.Type.UUID;
            default -> CsvColumn.Type.JSON;
        };
    }

    /** Tells whether a column of the type brings no new mixture into the map. Integers alone do not tell floats from decimals, so the fractions of its own rows may be either. */
    boolean allow(CsvColumn.Type type) {
        boolean isWhole = inMap.containsKey(CsvColumn.Type.INTEGER)
                && Stream.of(CsvColumn.Type.NUMBER, CsvColumn.Type.DECIMAL).noneMatch(inMap::containsKey);
        return inMap.containsKey(type)
                || (isWhole
                        && inTable.containsKey(type)
                        && (type == CsvColumn.Type.NUMBER || type == CsvColumn.Type.DECIMAL))
                || (type == CsvColumn.Type.NUMBER && inMap.keySet().containsAll(inTable.keySet()));
    }
}
