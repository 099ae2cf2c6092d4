package dev.hawser.server;

import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.util.BitSet;

/**
 * Asks every data group for its highest time. Each commit is in some group's log before anybody hears of it, so the result is no lower
 * than any time that was confirmed before the poll began, whatever the stores remember. It runs on the control loop.
 */
final class GroupPoll {
    private final Control control;
    private final Courier courier;
    private final ToGroup.AskHighestTime question;
    private final BitSet answered = new BitSet();
    private long highest;

    /** Begins a poll in which each group first logs this version of the set of stores, unless that is 0. */
    GroupPoll(Control control, Courier courier, int storeSet) {
        this.control = control;
        this.courier = courier;
        question = new ToGroup.AskHighestTime(control.loop().random().nextLong(), storeSet);
    }

    /** Asks those of the first so many groups that have yet to answer. */
    void ask(int groups) {
        for (int group = answered.nextClearBit(1); group <= groups; group = answered.nextClearBit(group + 1)) {
            control.paths().sendToLeader(courier, group, question);
        }
    }

    void take(ToServer.HighestTime answer) {
        if (answer.request() == question.request()) {
            answered.set(answer.group());
            highest = Math.max(highest, answer.time());
        }
    }

    boolean hasHeard(int groups) {
        return answered.nextClearBit(1) > groups;
    }

    long highest() {
        return highest;
    }
}
