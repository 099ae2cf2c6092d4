package dev.hawser.audit.judge;

/** What is promised, how the audit attacks it, and what counts as one exercise. */
public enum Promise {
    NEVER_LOST(
            "1. A confirmed commit is never lost",
            "every fault; the final state is read through each gateway",
            "commits"),
    MAJORITY("1. No commit without a majority", "a majority killed, frozen or cut apart", "tries"),
    SERIALIZABLE(
            "2. Commits are serializable",
            "moves over 1 to 5 shares, ranges, write skew; replayed on a model",
            "commits"),
    STRICT("2. Their order respects real time", "conflicts and the clients' clock must form no cycle", "commits"),
    READ_ONLY("2. A read-only commit gets the latest", "the same, for enquiries over 1 to 3 shares", "commits"),
    NO_TRACE(
            "2. Aborted and refused work leaves no trace",
            "conflicts, guards, fences, throws; every stamp read is traced",
            "failures"),
    SNAPSHOT(
            "3. Every run of a body reads one snapshot",
            "each run, also those that lost, is held against the model",
            "runs"),
    WHOLE_COMMITS(
            "3. A snapshot has exactly the commits up to its time",
            "whole shares read, also from snapshots held for long",
            "snapshots"),
    ONE_SLOT(
            "3. No container is in two slots, or in none",
            "containers counted in every snapshot, without the model",
            "snapshots"),
    LARGE_SHARE(
            "3. A snapshot of a large share is whole",
            "up to 20,000 objects must sum up to a checksum, also in held snapshots",
            "snapshots"),
    FORWARDS("3. A view never goes backwards", "failovers, frozen clients, shares closed and reopened", "looks"),
    OWN_COMMIT("3. A commit in view is in the next snapshot", "a snapshot taken straight after each", "commits"),
    RESOLVES(
            "4. An unknown outcome resolves",
            "short deadlines, lost answers, killed clients; asked by another process",
            "unknowns"),
    ONE_OUTCOME(
            "4. An id has one outcome and one time", "resolves race with commits, and are repeated later", "answers"),
    ONCE("4. No commit is applied twice", "blind adds, sent again after reconnects, must sum up", "tallies read"),
    ONE_USE(
            "Of an id's uses at most one commits, and whole",
            "all processes race with one id, and use it again later",
            "ids"),
    CUT_OFF_READS(
            "5. A cut-off process reads on, and its age grows", "a client cut off from all gateways", "snapshots"),
    CUT_OFF_REFUSED("5. Its commits are refused", "the same", "tries"),
    AGE("5. An age never understates", "each age is held against all clients' confirmations", "snapshots"),
    OPEN_IS_FRESH("A share opens with all that was confirmed", "shares opened during faults", "opens"),
    NO_STARVING(
            "6. No writer of a hot object starves", "many connections write one object; each must commit", "writers"),
    CATCHES_UP(
            "8. An old or empty disk does not vote",
            "it is offered a majority with laggards, while the rest are away",
            "tries"),
    GUARDS("Guards and bounds hold", "blind updates and adds across shares, near the bounds", "commits"),
    COLLECTIONS(
            "Queues and lists keep the order of commits", "blind appends, inserts and moves; rival consumers", "reads"),
    VERSIONS(
            "A save needs the version that was shown, and no more",
            "forms are saved late, by rivals, across groups",
            "saves"),
    AFTER("A commit comes after its token", "tokens from another connection", "commits"),
    LONG_RUNNING(
            "A long transaction commits on a busy object", "bodies of up to 1.3 s among quick writers", "transactions"),
    SLOW_HOLDERS("A slow body does not keep its turn", "bodies of 3 s among quick writers", "transactions"),
    OVERLOAD(
            "An overload applies nothing that it refuses, and says when to retry",
            "one object is flooded, and its commits counted",
            "refusals"),
    MOVES("A share's move ends", "moves are ordered and called off through every fault", "moves"),
    DELETED(
            "Nothing commits to a share after its deletion",
            "shares are deleted and made anew under their writers",
            "transactions"),
    TOLD_OF_DELETION(
            "A watcher is told of a deletion, and only of a real one",
            "the same, also while it is cut off",
            "deletions told"),
    OLD_HANDLES("An old handle never reaches a new share of its name", "it is used once the new one is open", "tries"),
    GOES_ON("A view goes on without a lost group", "some groups lose their majority; looks from 6 s on", "snapshots"),
    UNAVAILABLE("A share that was left behind cannot be read", "the same, and every other fault", "tries"),
    LAST_WHOLE(
            "The last whole snapshot is whole, and the last", "asked for whenever a share is unavailable", "snapshots"),
    RETURNS(
            "An unavailable share comes back, in a catch-up",
            "watchers' calls, and views after the last fault",
            "looks"),
    BACKUP(
            "A backup is of one moment, and has all that was confirmed",
            "taken through every fault, restored, and held against the model",
            "backups"),
    BACKUP_COMMANDS("A backup restores, or else it has left no file", "the same", "commands"),
    SLOW_LINK(
            "A process on a slow link commits, and its view advances",
            "64 kbit/s for each connection, for 15 s",
            "spells"),
    WATCHED_COMMITS("A watcher gets every commit, once, in order", "slow watchers, failovers", "commits told"),
    LATE_COMMITS(
            "It gets a parked commit's true time, and is told that it is late",
            "majorities lost while commits span groups",
            "late commits told"),
    WATCHED_KEYS("Its changes cover all that differs", "the same, and catch-ups", "calls"),
    DEADLINE(
            "A transaction ends by its deadline",
            "every fault; 2 s and the process's own pauses are allowed",
            "transactions"),
    FAILOVER(
            "Losing a minority fails no transaction",
            "kills, freezes, cuts, a server replaced; default deadline",
            "transactions"),
    CALM(
            "Between faults no transaction fails",
            "contention, and servers on their way back; default deadline",
            "transactions"),
    ZONE_FAILOVER(
            "Losing a zone fails no transaction",
            "all its servers killed, frozen or cut off; default deadline",
            "transactions"),
    ZONES(
            "A group's replicas keep to different zones",
            "the status after each fault, and throughout planned changes",
            "looks"),
    BYPASS(
            "A broken path between servers fails no transaction",
            "one path, one way or both, or all but those to one server; default deadline",
            "transactions"),
    PLANNED_CHANGE(
            "A planned change fails no transaction",
            "rolling restarts, drains, new groups; default deadline",
            "transactions"),
    STOPS("A server hands over and stops within 18 s", "rolling restarts", "stops"),
    RECOVERS("Clients resume by themselves", "after the last fault each must commit again", "processes"),
    OPERATIONS("The cluster mends as documented", "after each fault all servers must get ready", "waits"),
    TWINS("A twin exits, and its original lives", "a server is started from a running one's copied folder", "looks"),
    SURVIVAL("No process ends by itself", "every fault, with small heaps", "looks"),
    LIMITS("Limits are enforced", "requests on either side of them", "requests"),
    QUOTAS("One identity cannot take all sessions", "it connects until it is turned away", "requests"),
    FULL_HEAP(
            "A full heap refuses growth, and loses nothing",
            "a cluster is filled, loses a disk, and is relieved",
            "requests"),
    RIGHTS("Tokens and rights are enforced", "missing, forged, expired and narrow tokens", "requests");

    final String text;
    final String attack;
    final String unit;

    Promise(String text, String attack, String unit) {
        this.text = text;
        this.attack = attack;
        this.unit = unit;
    }
}
