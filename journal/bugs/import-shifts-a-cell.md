# `import` moved a value into the next column of CSV

**Found by** a tester of the known issues. The issue said only that quotes were kept.

**How it showed.** Under `id,name,city`, the row `2, "Smith, Bob",` was stored with the name `"Smith` and the city `Bob"`, and `import` exited with 0.

**Causes.** There were two. The parser took a quote for text if a space came before it. And the row then had four cells, which passed because the fourth was empty: spreadsheets add empty columns.
So `2,Smith, Bob,` and curly or single quotes went the same way, and mending the space alone would have left those.

**Fix.** FastCSV's `trimWhitespacesAroundQuotes` reads the cell as it was meant. A row may have no more cells than the header's line, since a spreadsheet adds its empty columns there too.

| Not chosen | Why |
| --- | --- |
| Refuse a cell that starts with a quote after a space | The meaning is clear, and people type it |
| Allow an empty last cell if every row has one | A file whose names are all "Last, First", with an empty last column, looks the same |
| Recognise a row of totals | It takes a list of words in every language, and `Total` is a fair key. `--dry-run` shows it |

**Cost.** A file whose rows end in a separator, and whose header does not, is now refused, with a message that says so.

**Tests.** `RowFilesTest.noValueMovesIntoAnEmptyLastColumn` and `everyWayOfSavingGivesTheSameKeys`.

**Curly quotes.** `2,“Smith, Bob”` under three columns has the right number of cells, so it was loaded split. Taking curly quotes for quotes was weighed, but a spreadsheet saves the text `“Hi”` bare, and that would lose its marks.
So a bare cell that opens with one and does not close it makes its row bad, as does a plain quote after a space that the library does not skip. A cell in plain quotes may hold anything, which is the way out. Single quotes stay text.

A tester found that this refused good files, such as one with the cells `« Previous` and `» Read more`. Now a later bare cell of the row must have the closing quote. A file of one column keeps the stricter rule, since there the second line of a cell would pass for a row.
