package dev.hawser.server.store.types;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.server.shares.ShareView;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a leader has decided so far. */
public interface DecidedWrites {
    /** A key that a prepared attempt writes. */
    record Mark(Key key, boolean isParked) {}

    ShareView share(int id);

    /** Returns the share without the batches that are not yet applied. Its ranges can be read without freezing it. */
    ShareView appliedShare(int id);

    /** Returns a key of the span that has been written after the time, or null. */
    @Nullable
    Key writtenAfter(int share, Span span, long time);

    @Nullable
    Mark writeMarkIn(int share, KeyRange range, Predicate<Key> test);
}
