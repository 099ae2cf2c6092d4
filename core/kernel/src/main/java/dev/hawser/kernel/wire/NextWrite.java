package dev.hawser.kernel.wire;

import dev.hawser.kernel.keys.Key;

/** The first write to a key after a time. */
public record NextWrite(int share, Key key, long after) {}
