package org.treeplan.node.series;

import java.util.regex.Pattern;

/** The direction of power that a header names. */
public enum FlowDirection {
  IMPORT("import|consumption|(netz)?bezug|verbrauch|(?<!terug)levering|afname|verbruik"),
  EXPORT("export|production|feed.?in|(netz)?einspeis(ung|e)|teruglever(ing)?|injecti(e|on)");

  private final Pattern word;
  private final Pattern name;

  FlowDirection(String words) {
    word = Pattern.compile("(?i)" + words);
    name = Pattern.compile("(?i)((grid|energy)[ _])?(" + words + ")(\\P{L}.*)?");
  }

  /** Returns whether {@code text} begins with this direction, as "grid import T1" does. */
  public boolean isNamedBy(String text) {
    return name.matcher(text).matches();
  }

  boolean isMentionedIn(String text) {
    return word.matcher(text).find();
  }
}
