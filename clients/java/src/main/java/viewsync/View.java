package viewsync;

import java.util.List;

/**
 * The members of a group, for a time.
 *
 * @param id its epoch and its number, such as {@code 1799432660345-388c4355a2e071f9#7}
 * @param members oldest first. Each is its server's name, a slash, and a part that changes with
 *     every join
 * @param mayHaveLost whether this epoch began without something that had been confirmed, for all
 *     that the group can tell
 * @param hasTotalOrder whether all members receive this view's messages in one order
 */
public record View(String id, List<String> members, boolean mayHaveLost, boolean hasTotalOrder) {
  /** Keeps its own copy of the members. */
  public View {
    members = List.copyOf(members);
  }

  /** The members, oldest first. */
  public List<String> getMembers() {
    return members;
  }

  /** The oldest member. */
  public String getCoord() {
    return members.get(0);
  }
}
