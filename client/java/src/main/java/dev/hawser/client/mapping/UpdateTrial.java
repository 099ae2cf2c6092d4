package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A leader runs no constructor, so an update is tried on the local copy. If the constructor takes the result, the update stays blind. If not,
 * the key counts as read, and the object is judged as the whole transaction leaves it, since a later write may complete the change.
 */
record UpdateTrial(ShareWriter share, Key key, RecordCodec record, Function<byte[], Object> decoder) {
    /** Is called before the update is written, with what it would make of an object. */
    void before(UnaryOperator<byte[]> update) {
        if (record.takesAnyValues() || share.hasRead(key)) {
            return;
        }
        boolean isFirstWrite = share.leavesGuardToLeader(key);
        byte[] likely = isFirstWrite ? share.likelyAtLeader(key) : null;
        byte[] object = likely != null ? likely : share.look(key, any -> true);
        if (object == null && isFirstWrite) {
            // The object may be newer than the copy. A read would wait for the view, but a denial brings it at once.
            share.askAbout(key, any -> true);
        } else if (object == null || (rejectionOf(update.apply(object)) != null && isReadable(object))) {
            share.dependOn(key);
        }
    }

    void after() {
        if (!record.takesAnyValues() && share.hasRead(key)) {
            RunRecords.of(share.run()).checkAtEnd(this::requireReadable);
        }
    }

    /** An object that was unreadable before may be repaired step by step. */
    private void requireReadable() {
        byte[] result = share.peek(key);
        MappingException rejection = result == null ? null : rejectionOf(result);
        if (rejection != null && isReadable(share.inBase(key))) {
            throw new MappingException(
                    "The update would leave "
                            + ObjectMapper.describe(share.base().name(), key) + " unreadable as " + record.name() + ". "
                            + rejection.getMessage(),
                    rejection.getCause() == null ? rejection : rejection.getCause());
        }
    }

    private boolean isReadable(byte @Nullable [] object) {
        return object == null || rejectionOf(object) == null;
    }

    private @Nullable MappingException rejectionOf(byte[] object) {
        try {
            var unused = decoder.apply(object);
            return null;
        } catch (MappingException rejection) {
            return rejection;
        } catch (AssertionError rejection) {
            return new MappingException("Its constructor threw " + rejection + ".", rejection);
        }
    }
}
