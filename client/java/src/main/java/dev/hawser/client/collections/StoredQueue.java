package dev.hawser.client.collections;

import dev.hawser.ReadContext;
import dev.hawser.SharedQueue;
import dev.hawser.Transaction;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A queue, as one object for each value, under a key that the leader makes from the time of its commit. */
public final class StoredQueue<V> extends StoredCollection implements SharedQueue<V> {
    private final ObjectMapper<V> mapper;

    public StoredQueue(ShareIdentity share, String name, Class<V> valueType) {
        super(share, name, CollectionKind.QUEUE);
        mapper = ObjectMapper.of(valueType);
    }

    @Override
    public void append(Transaction tx, V value) {
        mapper.append(writer(tx), keys.prefix(), value);
    }

    @Override
    public @Nullable V peek(ReadContext context) {
        Map.Entry<Key, byte[]> head = head(context);
        return head == null ? null : mapper.read(reader(context), head.getKey(), head.getValue());
    }

    @Override
    public @Nullable V poll(Transaction tx) {
        Map.Entry<Key, byte[]> head = head(tx);
        if (head == null) {
            return null;
        }
        V value = mapper.read(reader(tx), head.getKey(), head.getValue());
        mapper.delete(writer(tx), head.getKey());
        return value;
    }

    @Override
    public boolean discard(Transaction tx) {
        Map.Entry<Key, byte[]> head = head(tx);
        if (head != null) {
            mapper.discard(writer(tx), head.getKey());
        }
        return head != null;
    }

    @Override
    public List<V> values(ReadContext context) {
        ShareReader reader = reader(context);
        return collect(context, keys.range(), (key, object) -> mapper.read(reader, key, object));
    }

    @Override
    public int size(ReadContext context) {
        return count(context, keys.range());
    }

    private Map.@Nullable Entry<Key, byte[]> head(ReadContext context) {
        List<Map.Entry<Key, byte[]>> first = reader(context).select(new Selection(keys.range(), 1, false));
        return first.isEmpty() ? null : first.get(0);
    }
}
