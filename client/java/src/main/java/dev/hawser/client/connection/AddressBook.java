package dev.hawser.client.connection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gateway to dial next, and how soon. The given addresses are shuffled, so that processes spread out, until a gateway says
 * which suit this process best. Those learned from the cluster are tried only after every given one has failed. With each pass over
 * them all, dialling gets slower and more patient.
 */
final class AddressBook {
    private static final int MAX_LEARNED = 64;

    private static final int MAX_DOUBLINGS = 10;

    private static final int MANY_SILENT = 2;
    private static final int DIALS_PER_LONE_DIAL = 5;

    private final ConnectionTuning tuning;
    private final RandomGenerator random;
    private final List<String> given;
    private final Set<String> leadingElsewhere = new HashSet<>();
    private @Nullable String movedOverAt;
    private List<String> learned = List.of();
    private List<String> advertised = List.of();
    private int nextGiven;
    private int triedInPass;
    private int failures;
    private int refusals;
    private int unanswered;
    private boolean isRanked;
    private boolean wasOvertaken;

    /** The gateway that was the first to end a silence, until the next welcome. */
    private @Nullable String firstToAnswer;

    AddressBook(List<String> given, ConnectionTuning tuning, RandomGenerator random) {
        this.tuning = tuning;
        this.random = random;
        this.given = shuffled(given);
    }

    String next() {
        int position = triedInPass % size();
        triedInPass = position + 1;
        if (position >= given.size()) {
            return learned.get(position - given.size());
        }
        String address = given.get(nextGiven);
        nextGiven = (nextGiven + 1) % given.size();
        return address;
    }

    /** There must be another. */
    String nextOtherThan(String avoided) {
        String address = next();
        for (int passed = 0; passed < size() && address.equals(avoided); passed++) {
            address = next();
        }
        return address;
    }

    /** Returns all addresses, in the order in which they would be dialled. */
    List<String> all() {
        List<String> all = new ArrayList<>(given);
        Collections.rotate(all, -nextGiven);
        all.addAll(learned);
        return all;
    }

    List<String> allBut(String avoided) {
        List<String> others = all();
        others.remove(avoided);
        return others;
    }

    /** Makes the address the next, if it is still known. */
    void turnTo(String address) {
        if (isGiven(address)) {
            nextGiven = given.indexOf(address);
            triedInPass = triedInPass % size() < given.size() ? triedInPass : 0;
        }
        for (int passed = 0; passed < 2 * size() && !peek().equals(address); passed++) {
            next();
        }
    }

    private String peek() {
        int position = triedInPass % size();
        return position >= given.size() ? learned.get(position - given.size()) : given.get(nextGiven);
    }

    /** Notes that a session works well, so that the search after it starts with the given addresses again. */
    void restartPass() {
        triedInPass = 0;
    }

    /** Takes the order in which the present gateway would have them tried. The first has the process's shares, and the next have some. */
    void rank(List<String> order, String present) {
        Comparator<String> byRank =
                Comparator.comparingInt(address -> order.contains(address) ? order.indexOf(address) : order.size());
        given.sort(byRank);
        learned = learned.stream().sorted(byRank).toList();
        nextGiven = given.get(0).equals(present) ? 1 % given.size() : 0;
        isRanked = true;
    }

    /** Tells whether the gateway is worth a second try when only its link has broken. */
    boolean isBest(String address) {
        return isRanked && given.get(0).equals(address);
    }

    /** Notes that a gateway has answered, but has sent the process away. */
    void onRefused() {
        refusals++;
        onAnswered();
    }

    /** Notes that a dial has met with nothing but silence. */
    void onUnanswered() {
        unanswered++;
    }

    boolean wasLastUnanswered() {
        return unanswered > 0;
    }

    /** Notes that a dial was given up because a candidate was welcomed first. */
    void onOvertaken() {
        wasOvertaken = true;
    }

    /**
     * Tells whether dials may truly need their patience, and so must be left alone. A second handshake may be too much for a slow link, and
     * a candidate's empty hello may overtake a full one every time.
     */
    boolean mayDialsBeSlow() {
        return wasLastUnanswered() || wasOvertaken;
    }

    void onAnswered() {
        unanswered = 0;
    }

    /**
     * Tells whether a whole part of the network seems to be out of reach, so that waiting for each address in turn would take long. Now and
     * then it says no all the same, as several handshakes at once may be too much for a slow link.
     */
    boolean areManySilent() {
        return unanswered >= MANY_SILENT
                && unanswered % DIALS_PER_LONE_DIAL != 1
                && size() > MANY_SILENT + tuning.candidatesAtOnce();
    }

    /**
     * Tells whether the silence may be that of the process's own network. When that ends, it too would be at whichever address it had got
     * to, as after an {@linkplain #isInOutage outage}. So it only asks them.
     */
    boolean mayBeCutOff() {
        return isRanked && wasLastUnanswered() && firstToAnswer == null;
    }

    /** Returns where to start a session, now that this gateway would take one. After a silence, the best gets one try first. */
    String chooseAfterAnswerOf(String address) {
        if (!mayBeCutOff()) {
            return address;
        }
        firstToAnswer = address;
        return given.get(0);
    }

    void noteAnswerOf(String address) {
        firstToAnswer = address;
    }

    @Nullable
    String firstToAnswer() {
        return firstToAnswer;
    }

    boolean hasBeenRefused() {
        return refusals > 0;
    }

    /**
     * Tells whether so many gateways have sent the process away that the trouble must be the cluster's. When that ends, the process would
     * be at whichever address it had got to, and every gateway would have to copy every share. So it only asks them, until one welcomes it.
     */
    boolean isInOutage() {
        return isRanked && refusals >= tuning.candidatesAtOnce();
    }

    /** Starts again at the best gateway. A whole pass follows before the next outage, as the first few may still refuse. */
    void onOutageOver() {
        nextGiven = 0;
        triedInPass = 0;
        failures = 0;
        refusals = -size();
    }

    /** Notes that an address leads to another cluster, and tells whether all that count have done so since the last welcome. */
    boolean allLeadElsewhereWith(String address) {
        if (isGiven(address) || address.equals(movedOverAt)) {
            leadingElsewhere.add(address);
        }
        return leadingElsewhere.containsAll(given) && (movedOverAt == null || leadingElsewhere.contains(movedOverAt));
    }

    /** The given addresses may all be those of old servers that run on, so this one counts beside them from now on. */
    void onMovedOver(String address) {
        movedOverAt = address;
    }

    void onWelcomed() {
        leadingElsewhere.clear();
        firstToAnswer = null;
        wasOvertaken = false;
        refusals = 0;
        onAnswered();
    }

    int welcomePatienceTicks() {
        return tuning.deadTicks() + Math.min(failures / size(), tuning.deadTicks());
    }

    /** Counts a failure, and returns how long to wait. That is random, so that a gateway's processes do not return as one. */
    long failAndDrawMicros() {
        int failedPasses = Math.min(failures++ / size(), MAX_DOUBLINGS);
        return random.nextLong(Math.min(tuning.firstRedialMicros() << failedPasses, tuning.longestRedialMicros()));
    }

    void forgetFailures() {
        failures = 0;
    }

    void onAdvertised(List<String> gateways) {
        advertised = gateways;
    }

    /** Returns the addresses that may lead to any of some gateways. One that the cluster does not advertise may lead to any that was not given, as a mapped port does. */
    List<String> mayLeadTo(List<String> gateways, String avoided) {
        boolean lacksAny = !given.containsAll(gateways);
        return allBut(avoided).stream()
                .filter(address -> gateways.contains(address) || (lacksAny && !advertised.contains(address)))
                .toList();
    }

    void learn(List<String> gateways) {
        List<String> others = gateways.stream()
                .filter(address -> !isGiven(address))
                .limit(MAX_LEARNED)
                .toList();
        // Shuffling again in the middle of a pass could skip the one gateway that works.
        if (others.size() != learned.size() || !learned.containsAll(others)) {
            learned = shuffled(others);
        }
    }

    /** Returns the given address that follows another, which may be the same one. */
    String givenAfter(String address) {
        return given.get((given.indexOf(address) + 1) % given.size());
    }

    boolean isGiven(String address) {
        return given.contains(address);
    }

    int size() {
        return given.size() + learned.size();
    }

    private List<String> shuffled(List<String> addresses) {
        List<String> shuffled = new ArrayList<>(addresses);
        for (int i = shuffled.size() - 1; i > 0; i--) {
            Collections.swap(shuffled, i, random.nextInt(i + 1));
        }
        return shuffled;
    }
}
