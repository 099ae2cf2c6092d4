package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * What happened to one entry of a map. See {@link SharedMap#changes}.
 *
 * @param before the old value, or null if the entry was added
 * @param after the new value, or null if the entry was deleted
 */
public record EntryChange<K, V>(
        K key, @Nullable V before, @Nullable V after) {}
