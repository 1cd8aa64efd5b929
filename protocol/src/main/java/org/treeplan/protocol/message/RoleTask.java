package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.run.RunState;

/** What the coordinator asks of a holder, a collector or the root. */
public sealed interface RoleTask {
  /** Returns the sealed messages in this task. */
  default Stream<Sealed> streamSealed() {
    return Stream.empty();
  }

  /** Asks an agent to become the root, or whether the root is still responsive. */
  record Invite() implements RoleTask {}

  /**
   * To a new holder, while the poll is open: the keys that its {@link CheckList} will need.
   *
   * @param memberIndexes the indexes of {@code members} in the cohort
   */
  record AgreeKeys(Scope scope, int[] memberIndexes, PartyTable members) implements RoleTask {}

  /**
   * To a holder: the list of an iteration's replies.
   *
   * @param memberIndexes the members' indexes in the cohort
   * @param lateRows the indexes in {@code memberIndexes} of late replies, in ascending order
   * @param lateAges for each of those, the iteration minus the reply's nonce
   * @param side the rank of this holder among those of the cohort
   * @param newKeys the listed members whose current key the holder may not have
   * @param newKeyRows their indexes in {@code memberIndexes}
   */
  record CheckList(
      Scope scope,
      int[] memberIndexes,
      int[] lateRows,
      long[] lateAges,
      PartyTable newKeys,
      BitSet newKeyRows,
      int side)
      implements RoleTask {
    /** Returns the iteration minus the nonce of the reply in {@code row}. */
    public long getNonceAge(int row) {
      int rank = Arrays.binarySearch(lateRows, row);
      return rank < 0 ? 0 : lateAges[rank];
    }
  }

  /** Where a holder's masks go. */
  enum Release {
    /** To the holder that leads the pool. */
    FORWARD,
    /** To a collector, without the delta section. */
    STATISTICS,
    /** To a collector; like {@link #STATISTICS} if the hidden counts are too low. */
    DELTA
  }

  /**
   * To a holder: asks for the masks of its list, plus those in {@code parts}.
   *
   * @param maskedCount the relays' sum of the count words
   * @param countMasks each holder's sum of its masks of that word
   * @param maskedHiddenCounts this holder's words of {@link CohortSum#hiddenCounts}
   * @param collector opens the pool; it is the {@code recipient} unless the masks are forwarded
   */
  record ReleaseMasks(
      Scope scope,
      Release release,
      long maskedCount,
      long[] countMasks,
      long[] maskedHiddenCounts,
      List<Sealed> parts,
      int recipientCohort,
      Party recipient,
      int collectorCohort,
      Party collector)
      implements RoleTask {
    @Override
    public Stream<Sealed> streamSealed() {
      return parts.stream();
    }
  }

  /**
   * To a collector: asks it to open its pools, and to merge them with its children's reports.
   *
   * @param checksums of every pool in the subtree whose delta is opened
   * @param parent the recipient of the report; absent to get {@link RoleResult.Feedback}
   */
  record Collect(
      Scope scope,
      IterationKind kind,
      Optional<Signal> signal,
      List<MaskedPool> pools,
      List<Sealed> reports,
      List<PoolChecksum> checksums,
      Optional<Party> parent)
      implements RoleTask {
    @Override
    public Stream<Sealed> streamSealed() {
      return Stream.concat(pools.stream().flatMap(pool -> pool.masks().stream()), reports.stream());
    }
  }

  /**
   * The summed replies of one or more cohorts, named by the first, masked only by the pads.
   *
   * @param narrowWords the low halves of the first words, whose unmasked values fit an {@code int}
   * @param wideWords the remaining words
   */
  record MaskedPool(
      int pool, int[] narrowWords, long[] wideWords, int memberCount, List<Sealed> masks) {
    /** Keeps only the low halves of the first {@code narrowCount} of {@code words}. */
    public static MaskedPool create(
        int pool, long[] words, int narrowCount, int memberCount, List<Sealed> masks) {
      int[] narrowWords = new int[narrowCount];
      Arrays.setAll(narrowWords, index -> (int) words[index]);
      return new MaskedPool(
          pool,
          narrowWords,
          Arrays.copyOfRange(words, narrowCount, words.length),
          memberCount,
          masks);
    }

    public int getWidth() {
      return narrowWords.length + wideWords.length;
    }

    /** Returns all words less {@code padSum}. The narrow ones are exact only with all pads. */
    public long[] subtractPads(long[] padSum) {
      long[] words = new long[getWidth()];
      Arrays.setAll(
          words,
          index ->
              index < narrowWords.length
                  ? narrowWords[index] - (int) padSum[index]
                  : wideWords[index - narrowWords.length] - padSum[index]);
      return words;
    }
  }

  /**
   * What the tokens of a pool say that the checksum of its delta section is.
   *
   * @param cohorts whose replies the pool sums
   */
  record PoolChecksum(int pool, long checksum, int moverCount, int[] cohorts) {}

  /**
   * To the root: the outcome of its previous decision. Deadlines are durations, because a home's
   * wall clock is not trusted.
   *
   * @param baseline present at first and after each {@link RoleResult.Action#RELOAD}
   * @param sums the root's input as the collector of cohort 0, if the iteration released any masks
   * @param millisUntilGate until gate closure; negative after it
   * @param grid the nodes and their limits, which no other home gets; present with {@code baseline}
   */
  record Decide(
      Optional<Baseline> baseline,
      MemberCounts memberCounts,
      Optional<Collect> sums,
      long millisUntilStart,
      long millisUntilGate,
      long millisUntilFinal,
      Optional<Grid> grid)
      implements RoleTask {
    public Decide(
        Optional<Baseline> baseline,
        MemberCounts memberCounts,
        Optional<Collect> sums,
        long millisUntilStart,
        long millisUntilGate,
        long millisUntilFinal) {
      this(
          baseline,
          memberCounts,
          sums,
          millisUntilStart,
          millisUntilGate,
          millisUntilFinal,
          Optional.empty());
    }

    @Override
    public Stream<Sealed> streamSealed() {
      return sums.stream().flatMap(Collect::streamSealed);
    }
  }

  /**
   * To the root: asks for the round of a {@link RoundNotice}. After a damaged decision, its total
   * can be that of other tokens than the ledger has recorded. The root then names itself as faulty.
   *
   * @param checksums of the last recorded tokens; see {@link RoundProposal#matchesChecksums}
   */
  record Reveal(int number, long[] checksums) implements RoleTask {}

  /**
   * To the root: asks it to mask the round of a {@link RoundNotice} for a {@link Deposit}.
   *
   * @param scope has the id of the round, and the cohort that the {@code deputies} may collect for
   */
  record SealRound(int number, Scope scope, List<Party> deputies) implements RoleTask {}

  /**
   * To a deputy: asks whether a sealed mask is the one that turns the masked round into that of its
   * tokens.
   *
   * @param checksums the expected result of {@link RoundMask#computeChecksums}
   */
  record VerifyDeposit(long id, Sealed mask, long[] checksums) implements RoleTask {
    @Override
    public Stream<Sealed> streamSealed() {
      return Stream.of(mask);
    }
  }

  /** To a deputy: asks for the mask of a {@link Deposit}, whose tokens are durable. */
  record RevealDeposit(long id, Sealed mask) implements RoleTask {}

  /**
   * The latest committed round, the inherited result, or the total of the standard profiles.
   *
   * @param amendedWatts in a conditional run, the curve of the amended result that its assessment
   *     compares with. Unlike {@code round}, it lacks the profiles of new homes
   */
  record Baseline(RunState state, RoundProposal round, long[] amendedWatts) {
    public Baseline(RunState state, RoundProposal round) {
      this(state, round, new long[0]);
    }
  }
}
