package dev.hawser.simulation.world;

import java.util.Locale;

/** Which way a cut goes, as seen from its first side. */
public enum Direction {
    BOTH_WAYS,
    OUTWARDS,
    INWARDS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
