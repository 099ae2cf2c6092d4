package dev.hawser;

/**
 * Where a share was when the cluster was asked. A transaction is quickest if all its shares are in one group.
 *
 * @param id tells the share from all others that have had or will have its name, for {@link Hawser#delete(String, int)}. It does not
 *     survive a restore
 * @param leader the id of the server that was last heard to lead the group, or 0 if none has been
 */
public record ShareLocation(int id, int group, int leader) {}
