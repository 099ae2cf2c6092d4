package dev.hawser.server.placement;

import dev.hawser.server.peers.Load;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A graph of what each share has cost over some time, and of which shares were used together, in operations a second. It says nothing of
 * groups, so it stays true when shares move. It does not change once it is made.
 */
final class Traffic {
    /** A share that was used, with its partners and its tie to each: what the two do in the attempts that use both. */
    static final class Node {
        final int share;
        final int index;
        double cost;
        int[] partners = {};
        double[] ties = {};

        private Node(int share, int index) {
            this.share = share;
            this.index = index;
        }
    }

    private static final Node UNUSED = new Node(0, -1);

    private final List<Node> nodes = new ArrayList<>();
    private final Map<Integer, Node> byShare = new HashMap<>();
    private double sampleCost;
    private double timedOperations;
    private double timedThreads;

    /** Averages the reports that all groups made in so many periods. */
    Traffic(List<Load> reports, int periods) {
        Map<Integer, Map<Integer, Double>> ties = new HashMap<>();
        for (Load report : reports) {
            double cost = (double) report.operationsPerSecond()
                    / periods
                    / Math.max(1, report.samples().size());
            if (report.busyPercent() > 0 && report.hotShares().isEmpty()) {
                timedOperations += report.operationsPerSecond();
                timedThreads += report.busyPercent() / 100.0;
            }
            sampleCost = Math.max(sampleCost, cost);
            for (Load.Sample sample : report.samples()) {
                Node node = add(sample.share());
                node.cost += cost;
                if (sample.partner() != 0) {
                    int partner = add(sample.partner()).index;
                    ties.computeIfAbsent(node.index, unused -> new HashMap<>()).merge(partner, cost, Double::sum);
                    ties.computeIfAbsent(partner, unused -> new HashMap<>()).merge(node.index, cost, Double::sum);
                }
            }
        }
        ties.forEach((index, byPartner) -> {
            nodes.get(index).partners =
                    byPartner.keySet().stream().mapToInt(Integer::intValue).toArray();
            nodes.get(index).ties =
                    byPartner.values().stream().mapToDouble(Double::doubleValue).toArray();
        });
    }

    /** Returns the nodes by their index, which is also how they name their partners. */
    List<Node> nodes() {
        return nodes;
    }

    /** Returns the share's node, or one that costs nothing and has no index. */
    Node of(int share) {
        return byShare.getOrDefault(share, UNUSED);
    }

    /** Returns the most that one sample stands for, which tells how much of a figure may be chance. */
    double sampleCost() {
        return sampleCost;
    }

    /** Returns the operations a second that would take all of a leader's thread, where no key is hot, or infinity if that is not known. */
    double operationsPerThread() {
        return timedThreads > 0 ? timedOperations / timedThreads : Double.POSITIVE_INFINITY;
    }

    private Node add(int share) {
        return byShare.computeIfAbsent(share, unused -> {
            nodes.add(new Node(share, nodes.size()));
            return nodes.get(nodes.size() - 1);
        });
    }
}
