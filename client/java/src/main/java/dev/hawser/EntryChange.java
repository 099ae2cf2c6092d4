package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * What happened to one entry of a map. See {@link SharedMap#changes}.
 *
 * <p>An entry that is {@linkplain InDoubtException in doubt} has no value here, as its last one may have moved on. So it
 * looks deleted when the doubt begins, and added when that ends, and the two marks tell these cases from real ones. Both
 * values are null if an empty key goes into doubt, or a doubt leaves its key empty.
 *
 * @param before the old value, or null if there was no entry or it was in doubt
 * @param after the new value, or null if there is no entry or it is in doubt
 * @param wasInDoubt whether the entry has come out of doubt, with a new value, its old one or none
 * @param isInDoubt whether the entry has gone into doubt, so that it may or may not have changed
 */
public record EntryChange<K, V>(
        K key, @Nullable V before, @Nullable V after, boolean wasInDoubt, boolean isInDoubt) {
    /** Makes a change that no doubt has a part in. */
    public EntryChange(K key, @Nullable V before, @Nullable V after) {
        this(key, before, after, false, false);
    }
}
