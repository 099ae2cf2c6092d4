package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.ShareUse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Notes which shares the next transactions use, but only when it has been asked to. The feed would be a sample for nothing, but it lacks the
 * shares that are only read, and those make a commit cross groups just the same.
 */
final class UseSampler {
    /** Decoding so many takes about a millisecond. */
    private static final int USES_PER_SAMPLE = 1_000;

    private final int group;
    private List<ShareUse> uses = new ArrayList<>();
    private int wanted;

    UseSampler(int group) {
        this.group = group;
    }

    /** Returns the sample that the last call began, and begins another. */
    List<ShareUse> take() {
        List<ShareUse> taken = uses;
        uses = new ArrayList<>();
        wanted = USES_PER_SAMPLE;
        return taken;
    }

    void offer(ToGroup message) {
        if (wanted > 0) {
            note(message);
        }
    }

    private void note(ToGroup message) {
        if (message instanceof ToGroup.Bundle bundle) {
            bundle.unpack(group).forEach(validate -> add(sharesOf(validate), false));
        } else if (message instanceof ToGroup.Validate validate) {
            add(sharesOf(validate), false);
        } else if (message instanceof ToGroup.ValidateOrQueue either) {
            add(sharesOf(either.validate()), true);
        } else if (message instanceof ToGroup.QueueForTurn request) {
            add(request.claims().stream().map(Claim::share), true);
        }
    }

    private static Stream<Integer> sharesOf(ToGroup.Validate validate) {
        return validate.attempt().parts().stream()
                .filter(part -> !part.isEmpty())
                .map(Part::share);
    }

    private void add(Stream<Integer> shares, boolean isContended) {
        uses.add(new ShareUse(shares.distinct().toList(), isContended));
        wanted--;
    }
}
