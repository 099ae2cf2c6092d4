package dev.hawser;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Values by key, in key order. Transactions conflict only on the keys and ranges that they read; a key that was absent
 * counts as read. Each read decodes a new value.
 */
public interface SharedMap<K, V> extends SharedCollection {
    /** Returns the value, or null if there is none. */
    @Nullable
    V get(ReadContext context, K key);

    /**
     * Returns a value that must be there.
     *
     * @throws java.util.NoSuchElementException if there is none
     */
    V require(ReadContext context, K key);

    /** Returns the entries that these keys have, in the order given. In a share that is not open, they take one round trip together. */
    Map<K, V> getAll(ReadContext context, Collection<? extends K> keys);

    /** Returns whether the key has a value. */
    boolean containsKey(ReadContext context, K key);

    /**
     * Sets the value. If the transaction has read the key, only the fields that differ are sent. Otherwise the write is blind.
     *
     * <p>Another version of the record may have stored fields that this one lacks. A record that was read brings those along, and so does
     * its copy by {@link Records#with}. The object that was there is removed as {@link #delete} would remove it.
     *
     * @throws MappingException if the value is or holds a record that the application built, and the process has met an unknown field of
     *     that type. {@link Records#asNew} says that it is no copy
     */
    void put(Transaction tx, K key, V value);

    /** Sets the value, and {@linkplain #discard discards} the object that is there. The records in it that the application built count as new. Blind. */
    void overwrite(Transaction tx, K key, V value);

    /**
     * Removes the value, if there is one. Blind. If it has fields that this version of its record lacks, the transaction must store that record
     * again somewhere, or it throws {@link MappingException} when its body returns.
     */
    void delete(Transaction tx, K key);

    /** Removes the value, if there is one, even if it has unknown fields or cannot be read. Blind. */
    void discard(Transaction tx, K key);

    /**
     * Sets or computes some fields of a record, as {@link #put} would, and blindly where that is blind. If the object is absent or a guard does not hold when the leader orders the
     * commit, the transaction is aborted as {@link AbortReason#GUARD_FAILED}.
     *
     * @return the fields that the update is returning, to be read after the commit
     * @throws MappingException if the record has no such field, or a value is of the wrong type. The transaction throws it too if the
     *     record's constructor rejects what its updates make of the local copy
     * @throws ArithmeticException if a computed value overflows
     */
    UpdateResult update(Transaction tx, K key, Update update);

    /**
     * Moves an object byte for byte to a key of this or another map, in any open share. Reads both
     * keys. To move and change an object, move it first, and then put the changed value at the target.
     *
     * @return false, having changed nothing, if there is no such object
     * @throws KeyOccupiedException if the target key has another object. To replace that, {@link #delete} it first in the same transaction
     */
    <T> boolean moveTo(Transaction tx, K key, SharedMap<T, V> target, T targetKey);

    /** Moves an object to the same key of another map. */
    default boolean moveTo(Transaction tx, K key, SharedMap<K, V> target) {
        return moveTo(tx, key, target, key);
    }

    /** Returns all entries, as a map that cannot be changed and iterates in key order. */
    default Map<K, V> entries(ReadContext context) {
        return scan(context, null, null, Integer.MAX_VALUE);
    }

    /**
     * Returns the first entries of a range, in key order. Only the part that was needed to reach the limit counts as read.
     *
     * @param from the lowest key to include, or null for no bound
     * @param to the lowest key to leave out, or null for no bound
     */
    Map<K, V> scan(ReadContext context, @Nullable K from, @Nullable K to, int limit);

    /** Does what {@link #scan} does, but returns the last entries of the range, from the highest key down. */
    Map<K, V> scanBackwards(ReadContext context, @Nullable K from, @Nullable K to, int limit);

    /** Returns all keys, in order. */
    List<K> keys(ReadContext context);

    /** Returns all values, in key order. */
    List<V> values(ReadContext context);

    /** Counts the entries, which reads all of them. */
    int size(ReadContext context);

    /** Returns a reference to the key, whether or not it has a value. */
    Ref<V> ref(K key);

    /**
     * Makes a local index. Keep it: it is built on first use, and after that only follows changes.
     *
     * @param attribute a pure function that gives an immutable value with {@code equals}, or null to leave an entry out
     */
    <A> Index<A, K, V> index(Function<? super V, ? extends @Nullable A> attribute);

    /**
     * Returns the keys that the changes wrote or deleted, and those that went into doubt or came out of it, in order and each
     * once. Reading one may so throw {@link InDoubtException}, which {@link #changes} never does.
     */
    List<K> changedKeys(ChangeSet changes);

    /**
     * Returns the old and the new value of each entry that differs, in key order. For a watcher's {@link Changes} these
     * are the values in its last snapshot and in this one. For a {@link Commit} they are those just before and after it.
     * An entry that is in doubt has no value, and is {@linkplain EntryChange marked}.
     */
    List<EntryChange<K, V>> changes(ChangeSet changes);

    /**
     * Returns the entry's version, or null if there is no entry. Reads the key.
     *
     * <p>A version is a digest of the stored object, with any fields that this program does not know. It is the same in
     * every process and in both clients, and is fit for an HTTP {@code ETag}. Versions have no order, and an object that
     * is changed and changed back has its old version again.
     */
    @Nullable
    String version(ReadContext context, K key);

    /**
     * Lets the transaction commit only if the entry has this {@linkplain #version version} just before it. Otherwise it is
     * aborted as {@link AbortReason#GUARD_FAILED}. The cluster's latest state decides, also if this process's copy is
     * stale. Reads the key.
     *
     * @param version null to require that there is no entry
     */
    void onlyIfVersion(Transaction tx, K key, @Nullable String version);
}
