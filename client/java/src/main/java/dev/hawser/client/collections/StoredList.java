package dev.hawser.client.collections;

import dev.hawser.ReadContext;
import dev.hawser.SharedList;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.ReadOnly;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A list, as a kernel {@link ListOrder} and, beside it, one object for each element's value. */
public final class StoredList<V> extends StoredCollection implements SharedList<V> {
    private final ObjectMapper<V> mapper;
    private final KeyRange positions;

    public StoredList(ShareIdentity share, String name, Class<V> valueType) {
        super(share, name, CollectionKind.LIST);
        mapper = ObjectMapper.of(valueType);
        positions = new ListOrder(keys.prefix()).positions();
    }

    @Override
    public void append(Transaction tx, String id, V value) {
        insert(tx, placing(id, Write.Where.LAST, "", false), id, value);
    }

    @Override
    public void insertBefore(Transaction tx, String anchor, String id, V value) {
        insert(tx, placing(id, Write.Where.BEFORE, anchor, false), id, value);
    }

    @Override
    public void insertAfter(Transaction tx, String anchor, String id, V value) {
        insert(tx, placing(id, Write.Where.AFTER, anchor, false), id, value);
    }

    @Override
    public void moveBefore(Transaction tx, String id, String anchor) {
        writer(tx).write(placing(id, Write.Where.BEFORE, anchor, true));
    }

    @Override
    public void moveAfter(Transaction tx, String id, String anchor) {
        writer(tx).write(placing(id, Write.Where.AFTER, anchor, true));
    }

    @Override
    public void remove(Transaction tx, String id) {
        mapper.delete(writer(tx), keys.keyOf(id));
        writer(tx).write(new Write.Unplace(keys.prefix(), element(id)));
    }

    @Override
    public void discard(Transaction tx, String id) {
        mapper.discard(writer(tx), keys.keyOf(id));
        writer(tx).write(new Write.Unplace(keys.prefix(), element(id)));
    }

    @Override
    public @Nullable V get(ReadContext context, String id) {
        return mapper.get(reader(context), keys.keyOf(id));
    }

    @Override
    public boolean replace(Transaction tx, String id, V value) {
        Key key = keys.keyOf(id);
        if (reader(tx).get(key) == null) {
            return false;
        }
        mapper.put(writer(tx), key, value);
        return true;
    }

    @Override
    public boolean overwrite(Transaction tx, String id, V value) {
        Key key = keys.keyOf(id);
        if (reader(tx).get(key) == null) {
            return false;
        }
        mapper.overwrite(writer(tx), key, value);
        return true;
    }

    @Override
    public UpdateResult update(Transaction tx, String id, Update update) {
        return mapper.update(writer(tx), keys.keyOf(id), update);
    }

    @Override
    public List<String> ids(ReadContext context) {
        return collect(context, positions, (key, object) -> idIn(object));
    }

    @Override
    public Map<String, V> entries(ReadContext context) {
        ShareReader reader = reader(context);
        // One range is less to send and to check than a key for each element.
        reader.dependOn(keys.entries());
        return entriesOf(reader, ids(context));
    }

    private Map<String, V> entriesOf(ShareReader reader, List<String> ids) {
        Map<String, V> entries = new LinkedHashMap<>();
        for (String id : ids) {
            V value = mapper.get(reader, keys.keyOf(id));
            if (value != null) {
                entries.put(id, value);
            }
        }
        return ReadOnly.map(entries);
    }

    @Override
    public Map<String, V> slice(ReadContext context, int from, int count) {
        requireSlice(from, count);
        if (count == 0) {
            return Map.of();
        }
        ShareReader reader = reader(context);
        reader.load(new Selection(positions, (int) Math.min(Integer.MAX_VALUE, (long) from + count), false));
        Key start = reader.pages().keyAt(positions, from);
        reader.dependOn(start == null ? positions : new KeyRange(positions.from(), start.successor()));
        List<String> ids = start == null
                ? List.of()
                : reader.select(new Selection(new KeyRange(start, positions.to()), count, false)).stream()
                        .map(position -> idIn(position.getValue()))
                        .toList();
        reader.loadAll(ids.stream().map(keys::keyOf).toList());
        return entriesOf(reader, ids);
    }

    @Override
    public List<V> values(ReadContext context) {
        return ReadOnly.list(new ArrayList<>(entries(context).values()));
    }

    @Override
    public int size(ReadContext context) {
        return count(context, positions);
    }

    static void requireSlice(int from, int count) {
        if (from < 0 || count < 0) {
            throw new IllegalArgumentException("A slice cannot have %d elements from index %d.".formatted(count, from));
        }
    }

    /** Returns the id that an object of the order's positions holds. */
    static String idIn(byte[] position) {
        return Values.text(Slice.of(ListOrder.elementIn(position).bytes()));
    }

    private void insert(Transaction tx, Write.Place place, String id, V value) {
        requireVacant(tx, keys.keyOf(id), "remove");
        mapper.put(writer(tx), keys.keyOf(id), value);
        writer(tx).write(place);
    }

    private Write.Place placing(String id, Write.Where where, String anchor, boolean moveOnly) {
        return new Write.Place(keys.prefix(), element(id), where, element(anchor), moveOnly);
    }

    /** Takes the id from the end of its value's key, so that it is checked for length once, in one place. */
    private Key element(String id) {
        byte[] key = keys.keyOf(id).bytes();
        return Key.wrap(Arrays.copyOfRange(key, keys.prefix().length() + 1, key.length));
    }
}
