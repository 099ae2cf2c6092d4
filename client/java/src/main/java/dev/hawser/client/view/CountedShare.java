package dev.hawser.client.view;

import dev.hawser.Share;
import dev.hawser.ShareInspector;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.SharedSet;
import dev.hawser.client.collections.JsonInspector;
import dev.hawser.client.collections.StoredCounter;
import dev.hawser.client.collections.StoredList;
import dev.hawser.client.collections.StoredMap;
import dev.hawser.client.collections.StoredQueue;
import dev.hawser.client.collections.StoredSet;
import dev.hawser.client.raw.ShareIdentity;
import java.util.concurrent.atomic.AtomicBoolean;

/** One user's hold on a share. It is given up once, however often it is closed. */
public final class CountedShare implements Share {
    private final ShareIdentity identity;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    CountedShare(ShareIdentity identity, Runnable release) {
        this.identity = identity;
        this.release = release;
    }

    public ShareIdentity identity() {
        return identity;
    }

    @Override
    public String name() {
        return identity.name();
    }

    @Override
    public boolean isDeleted() {
        return identity.isDeleted();
    }

    @Override
    public <K, V> SharedMap<K, V> map(String name, Class<K> keyType, Class<V> valueType) {
        return new StoredMap<>(identity, name, keyType, valueType);
    }

    @Override
    public <E> SharedSet<E> set(String name, Class<E> elementType) {
        return new StoredSet<>(identity, name, elementType);
    }

    @Override
    public SharedCounter counter(String name) {
        return new StoredCounter(identity, name);
    }

    @Override
    public <V> SharedQueue<V> queue(String name, Class<V> valueType) {
        return new StoredQueue<>(identity, name, valueType);
    }

    @Override
    public <V> SharedList<V> list(String name, Class<V> valueType) {
        return new StoredList<>(identity, name, valueType);
    }

    @Override
    public ShareInspector inspector() {
        return new JsonInspector(identity);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }

    @Override
    public String toString() {
        return name();
    }
}
