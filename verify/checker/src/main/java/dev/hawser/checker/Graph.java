package dev.hawser.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** A directed graph with labelled edges, held in arrays so that it can have a hundred million of them. */
final class Graph {
    private static final int NONE = -1;

    private final int[] firstEdge;
    private int[] nextEdge = new int[64];
    private int[] targets = new int[64];
    private int[] labels = new int[64];
    private int edgeCount;

    record Edge(int from, int to, int label) {}

    private enum Visit {
        UNDER_WAY,
        DONE
    }

    Graph(int nodeCount) {
        firstEdge = new int[nodeCount];
        Arrays.fill(firstEdge, NONE);
    }

    void add(int from, int to, int label) {
        if (from == to) {
            return;
        }
        if (edgeCount == targets.length) {
            nextEdge = Arrays.copyOf(nextEdge, edgeCount * 2);
            targets = Arrays.copyOf(targets, edgeCount * 2);
            labels = Arrays.copyOf(labels, edgeCount * 2);
        }
        targets[edgeCount] = to;
        labels[edgeCount] = label;
        nextEdge[edgeCount] = firstEdge[from];
        firstEdge[from] = edgeCount++;
    }

    /** Returns a short cycle that starts at its lowest node, or nothing if there is none. */
    List<Edge> findCycle() {
        int node = nodeOnCycle();
        if (node == NONE) {
            return List.of();
        }
        List<Edge> cycle = shortestCycleThrough(node);
        Collections.rotate(cycle, -cycle.indexOf(Collections.min(cycle, Comparator.comparingInt(Edge::from))));
        return cycle;
    }

    /** Searches depth first, on a stack of its own because paths are as long as the history. */
    private int nodeOnCycle() {
        Visit[] visits = new Visit[firstEdge.length];
        int[] untried = firstEdge.clone();
        int[] path = new int[firstEdge.length];
        for (int root = 0; root < firstEdge.length; root++) {
            path[0] = root;
            int depth = visits[root] == null ? 0 : NONE;
            while (depth >= 0) {
                int node = path[depth];
                int edge = untried[node];
                visits[node] = edge == NONE ? Visit.DONE : Visit.UNDER_WAY;
                if (edge == NONE) {
                    depth--;
                    continue;
                }
                untried[node] = nextEdge[edge];
                if (visits[targets[edge]] == Visit.UNDER_WAY) {
                    return targets[edge];
                } else if (visits[targets[edge]] == null) {
                    path[++depth] = targets[edge];
                }
            }
        }
        return NONE;
    }

    private List<Edge> shortestCycleThrough(int start) {
        Edge[] reachedBy = new Edge[firstEdge.length];
        Deque<Integer> frontier = new ArrayDeque<>(List.of(start));
        while (reachedBy[start] == null) {
            int node = frontier.remove();
            for (int edge = firstEdge[node]; edge != NONE; edge = nextEdge[edge]) {
                if (reachedBy[targets[edge]] == null) {
                    reachedBy[targets[edge]] = new Edge(node, targets[edge], labels[edge]);
                    frontier.add(targets[edge]);
                }
            }
        }
        List<Edge> cycle = new ArrayList<>();
        int node = start;
        do {
            cycle.add(reachedBy[node]);
            node = reachedBy[node].from();
        } while (node != start);
        Collections.reverse(cycle);
        return cycle;
    }
}
