package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/** The pieces that a task has stored, by the sections to which they belong. */
@JsonTypeName("listed-pieces")
public record ListedPieces(List<ListIndex.Section> sections) implements Result {}
