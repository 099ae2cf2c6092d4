package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/** A key's stored object before and after some changes. Null stands for absent. */
public record Difference(Key key, byte @Nullable [] before, byte @Nullable [] after) {}
