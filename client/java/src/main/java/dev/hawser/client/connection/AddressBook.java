package dev.hawser.client.connection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Chooses the gateway to dial. The given addresses are shuffled, so that processes spread out. Those learned from the
 * cluster are tried only after every given one has failed.
 */
final class AddressBook {
    private static final int MAX_LEARNED = 64;

    private final RandomGenerator random;
    private final List<String> given;
    private List<String> learned = List.of();
    private int nextGiven;
    private int triedInPass;

    AddressBook(List<String> given, RandomGenerator random) {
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

    /** Returns the address that {@link #next} will, having passed over the one to avoid. There must be another. */
    String peekOtherThan(String avoided) {
        for (int passed = 0; passed < size() && peek().equals(avoided); passed++) {
            next();
        }
        return peek();
    }

    /** Returns all addresses but one, in the order in which they would be dialled. */
    List<String> allBut(String avoided) {
        List<String> all = new ArrayList<>(given);
        Collections.rotate(all, -nextGiven);
        all.addAll(learned);
        all.remove(avoided);
        return all;
    }

    /** Makes the address the next, if it is still known. */
    void turnTo(String address) {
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
