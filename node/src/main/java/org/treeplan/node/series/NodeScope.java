package org.treeplan.node.series;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.node.series.Column.Quantity;

/**
 * The node that a {@link Curve} is read for. Refuses a file that names another node instead: one of
 * the grid, or an id that differs from this one only in its digits. Ids match as whole words,
 * whatever their case.
 */
public final class NodeScope {
  private static final Pattern NODE_HEADER =
      Pattern.compile("(?i)(node|transformer|trafo|congestion.?point)(.?(id|name))?");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");

  /** Bounds the phrases of a text that are compared with the ids. */
  private static final int MAX_ID_WORD_COUNT = 8;

  private final String nodeId;
  private final Set<String> gridKeys;

  private NodeScope(String nodeId, Set<String> gridKeys) {
    this.nodeId = nodeId;
    this.gridKeys = gridKeys;
  }

  /** Returns one scope for each of {@code nodeIds}, in their order. */
  public static List<NodeScope> createScopes(
      Collection<String> nodeIds, Collection<String> gridNodeIds) {
    Set<String> gridKeys =
        gridNodeIds.stream().map(NodeScope::createKey).collect(Collectors.toSet());
    return nodeIds.stream().map(nodeId -> new NodeScope(nodeId, gridKeys)).toList();
  }

  public String getNodeId() {
    return nodeId;
  }

  /** The header decides before the labels of the rows, and those before the title. */
  void checkCurve(
      SeriesTable table, Column valueColumn, List<Column> unreadColumns, CurveSelection selection) {
    for (Column column : unreadColumns) {
      List<String> values = column.listValues(table.rows());
      if (NODE_HEADER.matcher(column.header()).matches()
          && !values.stream().allMatch(nodeId::equalsIgnoreCase)) {
        throw InputErrors.createError(describeLabels(column, values));
      }
    }
    String header = valueColumn.getName();
    boolean isSelectedByNode =
        Stream.concat(selection.columnName().stream(), selection.rowValues().values().stream())
            .anyMatch(text -> findOtherNode(text).isPresent());
    if (isSelectedByNode || namesNode(header)) {
      return;
    }
    Optional<String> otherNode = findOtherNode(header);
    if (otherNode.isPresent()) {
      throw InputErrors.createError(
          "the column %s names the node %s, but --node is %s; to apply it all the same, set the file's --*-column option to %2$s"
              .formatted(
                  InputErrors.quoteText(valueColumn.header()),
                  InputErrors.quoteText(otherNode.get()),
                  InputErrors.quoteText(nodeId)));
    }
    List<Column> labelColumns =
        unreadColumns.stream()
            .filter(column -> column.getQuantity() == Quantity.UNSPECIFIED)
            .filter(column -> !column.mentionsNote() && !column.hasNumber(table.rows()))
            .toList();
    if (selection.rowValues().values().stream().anyMatch(this::namesNode)
        || labelColumns.stream()
            .anyMatch(
                column -> column.listValues(table.rows()).stream().allMatch(this::namesNode))) {
      return;
    }
    for (Column column : labelColumns) {
      List<String> values = column.listValues(table.rows());
      if (values.stream().anyMatch(value -> findOtherNode(value).isPresent())) {
        throw InputErrors.createError(describeLabels(column, values));
      }
    }
    otherNode = findOtherNode(table.title());
    if (otherNode.isPresent() && !namesNode(table.title())) {
      throw InputErrors.createError(
          "the title names the node %s, but --node is %s; to apply the file all the same, set --ignore-title"
              .formatted(InputErrors.quoteText(otherNode.get()), InputErrors.quoteText(nodeId)));
    }
  }

  private String describeLabels(Column column, List<String> values) {
    return "the column %s names %s, but --node is %s; select rows with the file's --*-rows option, such as %s"
        .formatted(
            InputErrors.quoteText(column.header()),
            InputErrors.quoteItems(values),
            InputErrors.quoteText(nodeId),
            InputErrors.quoteText(column.header() + "={node}"));
  }

  private boolean namesNode(String text) {
    return containsWords(text, nodeId);
  }

  private Optional<String> findOtherNode(String text) {
    String ownKey = createKey(nodeId);
    // Without a letter, every number would be such an id.
    boolean hasLetter = ownKey.chars().anyMatch(Character::isLetter);
    return listPhrases(text).stream()
        .filter(phrase -> !containsWords(nodeId, phrase))
        .filter(
            phrase ->
                gridKeys.contains(createKey(phrase))
                    || (hasLetter && maskDigits(createKey(phrase)).equals(maskDigits(ownKey))))
        .findFirst();
  }

  /** Returns whether {@code text} has the words of {@code phrase} in a row. */
  static boolean containsWords(String text, String phrase) {
    return (" " + createKey(text) + " ").contains(" " + createKey(phrase) + " ");
  }

  private static List<String> listPhrases(String text) {
    List<MatchResult> words = WORD.matcher(text).results().toList();
    var phrases = new ArrayList<String>();
    for (int first = 0; first < words.size(); first++) {
      for (int last = Math.min(words.size(), first + MAX_ID_WORD_COUNT) - 1;
          last >= first;
          last--) {
        phrases.add(text.substring(words.get(first).start(), words.get(last).end()));
      }
    }
    return phrases;
  }

  private static String createKey(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.joining(" "));
  }

  private static String maskDigits(String key) {
    return key.replaceAll("\\d+", "0");
  }
}
