package dev.hawser.cli.transfer;

import dev.hawser.cli.transfer.ShareLoader.ConflictException;
import dev.hawser.cli.transfer.ShareLoader.OnConflict;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides where the cluster has another value than a load. Any thread may use it. */
final class Conflicts {
    private final OnConflict rule;
    private volatile @Nullable String kept;

    Conflicts(OnConflict rule) {
        this.rule = rule;
    }

    OnConflict rule() {
        return rule;
    }

    /** Tells whether an object is to be written, given what the cluster has under its key. */
    boolean isToWrite(String share, Change.Put put, byte @Nullable [] there) {
        return there == null || (!Arrays.equals(there, put.object()) && mayOverwrite(share, put.key()));
    }

    /** Tells whether the other value at a key gives way, or throws if the load is refused for it. */
    boolean mayOverwrite(String share, Key key) {
        return switch (rule) {
            case REFUSE, REFUSE_OTHER_KEYS -> throw new ConflictException(share, key);
            case OVERWRITE -> true;
            case KEEP -> {
                kept = CollectionKey.describe(key) + " in " + share;
                yield false;
            }
        };
    }

    Optional<String> anyKept() {
        return Optional.ofNullable(kept);
    }
}
