package dev.hawser.client.collections;

import dev.hawser.ChangeSet;
import dev.hawser.EntryChange;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.Ref;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.ReadOnly;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A map, as one object for each entry. */
public final class StoredMap<K, V> extends StoredCollection implements SharedMap<K, V> {
    private final KeyClass<K> keyClass;
    private final ObjectMapper<V> mapper;

    public StoredMap(ShareIdentity share, String name, Class<K> keyType, Class<V> valueType) {
        super(share, name, CollectionKind.mapOf(KeyClass.of(keyType).stored()), KeyClass.of(keyType));
        keyClass = KeyClass.of(keyType);
        mapper = ObjectMapper.of(valueType);
    }

    @Override
    public @Nullable V get(ReadContext context, K key) {
        return mapper.get(reader(context), locate(context, key));
    }

    @Override
    public V require(ReadContext context, K key) {
        V value = get(context, key);
        if (value == null) {
            throw new NoSuchElementException("There is no " + ref(key) + ".");
        }
        return value;
    }

    @Override
    public Map<K, V> getAll(ReadContext context, Collection<? extends K> wanted) {
        ShareReader reader = reader(context);
        reader.loadAll(wanted.stream().map(keysIn(reader)::store).toList());
        Map<K, V> entries = new LinkedHashMap<>();
        for (K key : wanted) {
            V value = get(context, key);
            if (value != null) {
                entries.put(key, value);
            }
        }
        return ReadOnly.map(entries);
    }

    @Override
    public boolean containsKey(ReadContext context, K key) {
        return reader(context).get(locate(context, key)) != null;
    }

    @Override
    public void put(Transaction tx, K key, V value) {
        mapper.put(adder(tx), locate(tx, key), value);
    }

    @Override
    public void overwrite(Transaction tx, K key, V value) {
        mapper.overwrite(adder(tx), locate(tx, key), value);
    }

    @Override
    public void delete(Transaction tx, K key) {
        mapper.delete(writer(tx), locate(tx, key));
    }

    @Override
    public void discard(Transaction tx, K key) {
        mapper.discard(writer(tx), locate(tx, key));
    }

    @Override
    public UpdateResult update(Transaction tx, K key, Update update) {
        return mapper.update(writer(tx), locate(tx, key), update);
    }

    @Override
    public <T> boolean moveTo(Transaction tx, K key, SharedMap<T, V> target, T targetKey) {
        StoredMap<T, V> other = (StoredMap<T, V>) target;
        Key departure = locate(tx, key);
        byte[] object = reader(tx).get(departure);
        if (object == null) {
            return false;
        }
        Key arrival = other.locate(tx, targetKey);
        if (other.share.equals(share) && arrival.equals(departure)) {
            return true;
        }
        other.requireVacant(tx, arrival, "delete");
        writer(tx).write(new Change.Delete(departure));
        other.adder(tx).write(new Change.Put(arrival, object));
        return true;
    }

    @Override
    public Map<K, V> scan(ReadContext context, @Nullable K from, @Nullable K to, int limit) {
        return scan(context, from, to, limit, false);
    }

    @Override
    public Map<K, V> scanBackwards(ReadContext context, @Nullable K from, @Nullable K to, int limit) {
        return scan(context, from, to, limit, true);
    }

    private Map<K, V> scan(ReadContext context, @Nullable K from, @Nullable K to, int limit, boolean backwards) {
        if (limit < 0) {
            throw new IllegalArgumentException("A scan's limit cannot be negative, as " + limit + " is.");
        }
        ShareReader reader = reader(context);
        KeyClass<K>.Keys own = keysIn(reader);
        Key start = from == null ? keys.prefix() : own.store(from);
        Key end = to == null ? keys.range().to() : own.store(to);
        Map<K, V> entries = new LinkedHashMap<>();
        if (limit > 0 && start.compareTo(end) < 0) {
            for (var entry : reader.select(new Selection(new KeyRange(start, end), limit, backwards))) {
                addTo(entries, own.at(entry.getKey()), mapper.read(reader, entry.getKey(), entry.getValue()));
            }
        }
        return ReadOnly.map(entries);
    }

    @Override
    public List<K> keys(ReadContext context) {
        KeyClass<K>.Keys own = keysIn(reader(context));
        return collect(context, keys.range(), (key, object) -> own.at(key));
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

    @Override
    public Ref<V> ref(K key) {
        return new StoredRef<>(share, keyClass.toCheckLater(keys, key), mapper.type(), keyCheck);
    }

    @Override
    public <A> Index<A, K, V> index(Function<? super V, ? extends @Nullable A> attribute) {
        return new LocalIndex<>(this, attribute, false);
    }

    @Override
    public List<K> changedKeys(ChangeSet changes) {
        return changed(changes).stream()
                .map(keyClass.checkedBy(this, changes)::at)
                .toList();
    }

    @Override
    public List<EntryChange<K, V>> changes(ChangeSet changes) {
        KeyClass<K>.Keys own = keyClass.checkedBy(this, changes);
        return Raw.differences(checked(changes), share, keys.range()).stream()
                .map(difference -> new EntryChange<K, V>(
                        own.at(difference.key()),
                        decodeIfPresent(difference.key(), difference.before()),
                        decodeIfPresent(difference.key(), difference.after()),
                        difference.wasInDoubt(),
                        difference.isInDoubt()))
                .toList();
    }

    @Override
    public @Nullable String version(ReadContext context, K key) {
        return ObjectVersions.of(reader(context).get(locate(context, key)));
    }

    @Override
    public void onlyIfVersion(Transaction tx, K key, @Nullable String version) {
        ObjectVersions.require(writer(tx), locate(tx, key), version);
    }

    /** Adds an entry to an answer, in which it must not take another's place. */
    void addTo(Map<K, V> entries, K key, V value) {
        if (entries.put(key, value) != null) {
            throw new MappingException(
                    "Two entries of %s have keys that equal %s. The equals of a key must compare all its parts."
                            .formatted(this, key));
        }
    }

    private @Nullable V decodeIfPresent(Key stored, byte @Nullable [] object) {
        return object == null ? null : valueAt(stored, object);
    }

    V valueAt(Key stored, byte[] object) {
        return mapper.decode(share(), stored, object);
    }

    private Key locate(ReadContext context, K key) {
        return keyClass.locate(this, context, key);
    }

    KeyClass<K>.Keys keysIn(ShareReader reader) {
        return keyClass.checkedBy(this, reader);
    }
}
