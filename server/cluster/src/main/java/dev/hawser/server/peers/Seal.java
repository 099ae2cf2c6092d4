package dev.hawser.server.peers;

/**
 * The end of a share in one group. That group's feed has all of the share's entries up to the time, and says nothing of it from then on,
 * whatever its closed times are. The target's feed has all later entries.
 *
 * @param move the number of the share's move
 * @param time 0 if the group has lost the end of its log, so that the target may have entries which neither feed shows
 */
public record Seal(int share, int move, int target, long time) {}
