package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.NoSuchShareException;
import dev.hawser.ReadContext;
import dev.hawser.Ref;
import dev.hawser.Transaction;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** The one kind of {@link Ref}. The type and the check, which it has if a map made it, play no part in equality. */
public record StoredRef<T>(
        ShareIdentity target,
        Key storedKey,
        Class<T> type,
        @Nullable KeyTypeCheck ofMap) implements Ref<T> {
    public StoredRef(ShareIdentity target, Key storedKey, Class<T> type) {
        this(target, storedKey, type, null);
    }

    /** Returns the target's share, or throws if its map has another type of key. */
    public ShareReader reader(ReadContext context) {
        return keyCheck().toRead(Raw.reader(context, target.asRemote()));
    }

    /** Throws if the map that made it has the parts of its keys in another order. A deleted share has no entry to mistake. */
    void requireOrderOfParts(ReadContext context) {
        try {
            if (ofMap != null && ofMap.needsNote()) {
                ofMap.requireOrderOfParts(Raw.reader(context, target.asRemote()));
            }
        } catch (NoSuchShareException deleted) {
            // The reference leads nowhere.
        }
    }

    private ShareWriter writer(Transaction tx) {
        return keyCheck().toWrite(Raw.writer(tx, target.asRemote()));
    }

    private KeyTypeCheck keyCheck() {
        return ofMap != null ? ofMap : new KeyTypeCheck(collection());
    }

    @Override
    public String share() {
        return target.name();
    }

    @Override
    public String map() {
        return collection().name();
    }

    @Override
    public Object key() {
        return collection().entryOf(storedKey);
    }

    @Override
    public @Nullable T get(ReadContext context) {
        return ObjectMapper.of(type).get(reader(context), storedKey);
    }

    @Override
    public T require(ReadContext context) {
        T value = get(context);
        if (value == null) {
            throw new NoSuchElementException("There is no " + this + ".");
        }
        return value;
    }

    @Override
    public void set(Transaction tx, T value) {
        ObjectMapper.of(type).put(keyCheck().toAdd(Raw.writer(tx, target.asRemote())), storedKey, value);
    }

    @Override
    public void delete(Transaction tx) {
        ObjectMapper.of(type).delete(writer(tx), storedKey);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredRef<?> that && target.equals(that.target) && storedKey.equals(that.storedKey);
    }

    @Override
    public int hashCode() {
        return 31 * target.hashCode() + storedKey.hashCode();
    }

    @Override
    public String toString() {
        return target + ":" + CollectionKey.describe(storedKey);
    }

    private CollectionKey collection() {
        CollectionKey collection = CollectionKey.owning(storedKey);
        if (collection == null) {
            throw new MappingException("The stored reference " + this + " names no map.");
        }
        return collection;
    }
}
