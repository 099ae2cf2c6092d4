package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key's object before and after some changes. Null stands for absent, and for an object that is in doubt. */
public record Difference(
        Key key, byte @Nullable [] before, byte @Nullable [] after, boolean wasInDoubt, boolean isInDoubt) {
    public Difference(
            Key key, byte @Nullable [] before, byte @Nullable [] after, boolean wasInDoubt, boolean isInDoubt) {
        this.key = key;
        this.before = wasInDoubt ? null : before;
        this.after = isInDoubt ? null : after;
        this.wasInDoubt = wasInDoubt;
        this.isInDoubt = isInDoubt;
    }

    /** Compares two copies of a share, of which a missing one counts as empty. */
    public static Difference at(Key key, @Nullable ShareCopy before, @Nullable ShareCopy after) {
        return new Difference(
                key,
                before == null ? null : before.contents().get(key),
                after == null ? null : after.contents().get(key),
                before != null && before.doubtfulKeys().contains(key),
                after != null && after.doubtfulKeys().contains(key));
    }

    boolean isEmpty() {
        return wasInDoubt == isInDoubt && Arrays.equals(before, after);
    }
}
