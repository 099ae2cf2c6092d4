package dev.hawser.server.gateway.activity;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.gateway.activity.ActivityReport.KeyUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the sessions of one lane have done in the last minute, in slices of five seconds. It is used on the lane's loop.
 *
 * <p>Commits, bytes and denials are counted exactly. A lane does not decode what it passes on, so it finds the writers of keys in a {@link
 * Sample}, and their losers likewise.
 */
public final class Activity {
    private static final long SLICE_MICROS = Micros.ofSeconds(5);
    private static final int PAST_SLICES = 11;
    private static final int LEADERS_OF_A_SLICE = 32;
    private static final int MOST_KEYS_OF_A_TRANSACTION = 8;
    private static final int MOST_CONTENDED = 512;
    private static final int MOST_SAMPLED_BYTES = 64 << 10;

    /** So much of a commit takes as long to decode as a small one takes to count. */
    private static final int BYTES_PER_COST = 2 << 10;

    private record Place(int share, Key key) {}

    private record Slice(long number, ActivityReport report) {}

    private final Deque<Slice> past = new ArrayDeque<>();
    private Tallies present = new Tallies();
    private long presentNumber;
    private Set<Place> contended = new HashSet<>();
    private Set<Place> contendedBefore = Set.of();
    private final Sample writers = new Sample();
    private final Sample losers = new Sample();

    public void onCommit(String identity, String label, EncodedParts parts) {
        var actor = new Actor(identity, label);
        int bytes = parts.encoded().length();
        present.addSender(actor, 1, bytes, 0);
        int weight = bytes > MOST_SAMPLED_BYTES || parts.writeNothing() ? 0 : writers.weigh(1 + bytes / BYTES_PER_COST);
        if (weight > 0) {
            countWrites(actor, parts, weight);
        }
    }

    private void countWrites(Actor actor, List<Part> parts, int weight) {
        Set<Place> written = new HashSet<>();
        for (Part part : parts) {
            for (Write write : part.writes()) {
                var place = new Place(part.share(), write.key());
                boolean isContended = contended.contains(place) || contendedBefore.contains(place);
                if ((isContended || written.size() < MOST_KEYS_OF_A_TRANSACTION) && written.add(place)) {
                    present.add(new KeyUse(place.share, place.key, actor, 0, 0, weight, isContended ? weight : 0));
                }
            }
        }
    }

    public void onDenial(String identity, String label, Denial denial) {
        var actor = new Actor(identity, label);
        present.addSender(actor, 0, 0, 1);
        int weight = denial.reason().isRival() && denial.share() != 0 ? losers.weigh(1) : 0;
        if (weight > 0) {
            noteContention(new KeyUse(denial.share(), denial.key(), actor, weight, 0, 0, 0));
        }
    }

    /** The writers of a hot key ask for turns before they lose, and a request does not say which of its keys is the busy one. */
    public void onTurnAsked(String identity, ToGateway.AskTurn ask) {
        int weight = losers.weigh(1);
        if (weight == 0) {
            return;
        }
        String label = ask.label();
        var actor = new Actor(identity, label.substring(0, Math.min(label.length(), ToGateway.Submit.MAX_LABEL_CHARS)));
        List<Claim> claims = ask.claims().subList(0, Math.min(ask.claims().size(), MOST_KEYS_OF_A_TRANSACTION));
        for (int next = 0; next < claims.size(); next++) {
            Claim claim = claims.get(next);
            if (!isAmong(claim.share(), claim.span(), claims.subList(0, next))) {
                noteContention(new KeyUse(claim.share(), claim.span().from(), actor, 0, weight, 0, 0));
            }
        }
    }

    private static boolean isAmong(int share, Span span, List<Claim> claims) {
        for (Claim claim : claims) {
            if (claim.share() == share && claim.span().equals(span)) {
                return true;
            }
        }
        return false;
    }

    private void noteContention(KeyUse use) {
        present.add(use);
        if (contended.size() < MOST_CONTENDED) {
            contended.add(new Place(use.share(), use.key()));
        }
    }

    public void tick(long nowMicros) {
        long number = Math.floorDiv(nowMicros, SLICE_MICROS);
        if (number != presentNumber) {
            past.add(new Slice(presentNumber, present.top(LEADERS_OF_A_SLICE)));
            past.removeIf(slice -> slice.number < number - PAST_SLICES);
            presentNumber = number;
            present = new Tallies();
            contendedBefore = contended;
            contended = new HashSet<>();
            writers.beginSlice();
            losers.beginSlice();
        }
    }

    /** Returns the slices of the last minute, which another thread may add up. */
    public List<ActivityReport> slices() {
        List<ActivityReport> slices = new ArrayList<>();
        past.forEach(slice -> slices.add(slice.report));
        slices.add(present.top(LEADERS_OF_A_SLICE));
        return slices;
    }
}
