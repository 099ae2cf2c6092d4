package dev.hawser.kernel.wire;

import dev.hawser.codegen.Wire.Value;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/** Why a gateway turns down a request, or ends a session. The text is for people, and says what to do. */
@Value
public record Problem(Code code, String text) {
    /** The kinds of problem. */
    public enum Code {
        MALFORMED,
        WRONG_VERSION,
        /** The process has talked to another cluster, or to the one that this was restored from. */
        WRONG_CLUSTER,
        UNAUTHENTICATED,
        FORBIDDEN,
        NO_SUCH_SHARE,
        INVALID,
        OVERLOADED,
        /** A group that the request needs has no leader that this gateway can reach. */
        UNAVAILABLE,
        /** This gateway cannot serve now, but another may. */
        TRY_ELSEWHERE
    }

    public void write(ByteWriter out) {
        ProblemCodec.write(this, out);
    }

    public static Problem read(ByteReader in) {
        return ProblemCodec.read(in);
    }
}
