package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.UsedShare;
import org.jspecify.annotations.Nullable;

/** Checks an attempt against the session that sent it, so that stores can trust what they are given. */
final class AttemptCheck {
    private AttemptCheck() {}

    /**
     * Returns why the attempt must be refused, or null.
     *
     * @param shares is given the share of each part
     * @throws MalformedException if no working client could have sent it
     */
    static @Nullable Problem problemWith(
            ToGateway.Submit submit, int bytes, Caller caller, Routes routes, long nowMicros, UsedShare[] shares) {
        Attempt attempt = submit.attempt();
        if (bytes > Attempt.MAX_BYTES) {
            return new Problem(Code.INVALID, "a commit may take at most " + Attempt.MAX_BYTES + " bytes");
        }
        ByteReader.require(submit.label().length() <= ToGateway.Submit.MAX_LABEL_CHARS, "a label is too long");
        ByteReader.require(
                submit.groups().isEmpty()
                        || submit.groups().size() == attempt.parts().size(),
                "a part has no group");
        for (int group : submit.groups()) {
            if (group != 0 && !routes.hub().knowsGroup(group)) {
                return Routes.unavailable(group);
            }
        }
        long highestTime = Math.max(
                attempt.id().birth(),
                Math.max(attempt.snapshot(), attempt.acknowledgement().highestTime()));
        ByteReader.require(!routes.isImpossible(highestTime, nowMicros), "an attempt names a time far in the future");
        if (!caller.identity().owns(attempt.id())) {
            return new Problem(Code.FORBIDDEN, "the transaction's id belongs to another identity");
        }
        EncodedParts parts = EncodedParts.of(attempt.parts());
        for (int part = 0; part < shares.length; part++) {
            UsedShare share = caller.share(parts.share(part));
            if (share == null) {
                return new Problem(
                        Code.NO_SUCH_SHARE, "there is no share " + parts.share(part) + " that this session may read");
            }
            shares[part] = share;
            if (!share.writable() && parts.writes(part)) {
                return new Problem(
                        Code.FORBIDDEN,
                        "the token grants no write right on " + share.entry().name());
            }
            if (parts.seals(part)
                    && !caller.identity().may(Right.ADMIN, share.entry().name())) {
                return new Problem(
                        Code.FORBIDDEN,
                        "archiving takes the admin right on " + share.entry().name());
            }
        }
        return null;
    }
}
