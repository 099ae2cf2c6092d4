package dev.hawser.client.collections;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An object's version is a digest of its stored bytes, so no server and no copy has to keep anything for it. */
public final class ObjectVersions {
    private static final int DIGEST_BYTES = 16;

    private ObjectVersions() {}

    public static @Nullable String of(byte @Nullable [] object) {
        if (object == null) {
            return null;
        }
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(object), 0, DIGEST_BYTES);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("Every JVM has SHA-256.", impossible);
        }
    }

    /** Compares with the object as it was before the transaction's own writes, as the leader does for any guard. */
    public static void require(ShareWriter share, Key key, @Nullable String version) {
        share.dependOn(key);
        if (!Objects.equals(of(share.base().get(key)), version)) {
            share.failGuard(key);
        }
    }
}
