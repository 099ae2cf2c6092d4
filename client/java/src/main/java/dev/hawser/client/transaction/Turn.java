package dev.hawser.client.transaction;

import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a call that has lost asks the leaders for: which keys, and for how long. */
final class Turn {
    private static final long LONGEST_LEASE_MICROS = Micros.ofSeconds(30);
    private static final int MAX_DOUBLINGS = 9;
    private static final int MAX_LOSSES = 64;
    private static final int MAX_CLAIMS = 512;
    private static final int MAX_REQUESTS_IN_DOUBT = 4;

    /** What a call is mainly after on a key: to change it rather than read it, and it alone rather than a range. */
    private static final Comparator<Claim> BY_WEIGHT =
            Comparator.comparing(Claim::mode).thenComparing(claim -> claim.span() instanceof Key);

    /** A rerun may use other keys than the last run, and must not lose on those that it has lost on before. */
    private final Map<Claim, ShareHandle> lostOn = new LinkedHashMap<>();

    /** Stands in for the rank if the session or the call ends before a gateway has told it, so that the place is kept. */
    private long askedInView;

    private long givesUpAtMicros;

    private List<Claim> claims = List.of();
    private int request;
    private int turnsLost;
    private int requestsInDoubt;
    private int attemptBytes;
    private boolean asked;
    private boolean held;
    private boolean usedByLastAttempt;
    private boolean everGranted;
    private KeptPlaces.@Nullable Wish wish;

    /**
     * Works out the claims for the next request. They hold others off for as long as it waits. So where waits are long, the first
     * request leaves out the shares in which it has not lost, or the queue for one hot key would jam them all. If it then loses
     * there, it asks for everything, at the same rank.
     */
    void onLoss(Submission lost, @Nullable Spot spot, long viewTime, boolean waitsAreLong) {
        askedInView = viewTime;
        turnsLost += usedByLastAttempt ? 1 : 0;
        usedByLastAttempt = false;
        attemptBytes = lost.message.length;
        Set<Claim> all = new LinkedHashSet<>(Claim.of(lost.attempt));
        if (spot != null && lostOn.size() < MAX_LOSSES) {
            List<Claim> onSpot = all.stream()
                    .filter(claim ->
                            claim.share() == spot.share.id() && claim.span().contains(spot.key))
                    .toList();
            onSpot.forEach(claim -> lostOn.put(claim, spot.share));
            Claim main = onSpot.stream().max(BY_WEIGHT).orElse(new Claim(spot.share.id(), spot.key, Claim.Mode.READ));
            wish = new KeptPlaces.Wish(main.share(), endOf(main.span()), main.mode());
            if (onSpot.stream().noneMatch(claim -> claim.mode() == Claim.Mode.WRITE)) {
                // Adds share a mark with an add, and could keep the key marked for ever. A read holds them off.
                lostOn.put(new Claim(spot.share.id(), spot.key, Claim.Mode.READ), spot.share);
            }
        }
        if (spot != null && request == 0 && waitsAreLong) {
            all.removeIf(claim -> claim.share() != spot.share.id());
        }
        lostOn.values().removeIf(ShareHandle::isClosed);
        all.addAll(lostOn.keySet());
        claims = all.size() <= MAX_CLAIMS ? List.copyOf(all) : widened(all);
    }

    /**
     * Makes the next request. Leaders pass it over two margins before the deadline, and the call waits for one more, so a
     * grant that is on its way is still used.
     */
    ToGateway.AskTurn ask(Call call, long nowMicros, long roundTripMicros, long marginMicros) {
        asked = true;
        givesUpAtMicros = call.deadlineMicros - marginMicros;
        long patienceMicros = Math.max(0, givesUpAtMicros - marginMicros - nowMicros);
        held = false;
        // A lease matters only when its holder stalls, so it has slack; but all who queue behind then wait it out.
        // It allows a microsecond for ten bytes.
        long neededMicros =
                ToGateway.AskTurn.SPARE_LEASE_MICROS + 2 * (call.runMicros + roundTripMicros) + attemptBytes / 10;
        long leaseMicros = Math.min(neededMicros << Math.min(turnsLost, MAX_DOUBLINGS), LONGEST_LEASE_MICROS);
        return new ToGateway.AskTurn(
                call.id, ++request, call.rank, leaseMicros, patienceMicros, call.options.label(), claims);
    }

    /** Returns what it last lost on, or null if no key has been to blame. */
    KeptPlaces.@Nullable Wish wish() {
        return wish;
    }

    /** A doubt may last for hours, and each turn that meets it holds others off in vain. */
    boolean mayAskDespiteDoubt() {
        return requestsInDoubt++ < MAX_REQUESTS_IN_DOUBT;
    }

    boolean wasEverGranted() {
        return everGranted;
    }

    long standInRank() {
        return askedInView;
    }

    boolean isGivenUp(long nowMicros) {
        return nowMicros >= givesUpAtMicros;
    }

    /** Tells whether the grant answers the latest request, and if so begins the turn. */
    boolean onGranted(int grantedRequest) {
        held = grantedRequest == request;
        everGranted |= held;
        return held;
    }

    boolean isHeld() {
        return held;
    }

    void onSubmit() {
        usedByLastAttempt = held;
        end();
    }

    /** Forgets the turn, and tells whether the gateway may still have it. */
    boolean end() {
        boolean wasAsked = asked;
        asked = false;
        held = false;
        return wasAsked;
    }

    /** Replaces a great many claims with one range for each share and mode. */
    private static List<Claim> widened(Set<Claim> claims) {
        Map<List<Integer>, Claim> widest = new LinkedHashMap<>();
        for (Claim claim : claims) {
            widest.merge(List.of(claim.share(), claim.mode().ordinal()), claim, Turn::spanning);
        }
        return List.copyOf(widest.values());
    }

    private static Claim spanning(Claim a, Claim b) {
        Key from = Collections.min(List.of(a.span().from(), b.span().from()));
        Key to = Collections.max(List.of(endOf(a.span()), endOf(b.span())));
        return new Claim(a.share(), new KeyRange(from, to), a.mode());
    }

    private static Key endOf(Span span) {
        return span instanceof KeyRange range ? range.to() : span.from().successor();
    }
}
