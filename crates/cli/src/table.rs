//! Tables for people.

use std::fmt;

/// Rows under a heading, in aligned columns.
pub struct Table<const COLUMNS: usize>(Vec<[String; COLUMNS]>);

impl<const COLUMNS: usize> Table<COLUMNS> {
    pub fn new(heading: [&str; COLUMNS], rows: impl IntoIterator<Item = [String; COLUMNS]>) -> Self {
        let rows = rows.into_iter().map(|row| row.map(|cell| one_line(&cell)));
        Self(std::iter::once(heading.map(str::to_uppercase)).chain(rows).collect())
    }
}

impl<const COLUMNS: usize> fmt::Display for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = |column: usize| self.0.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths: [usize; COLUMNS] = std::array::from_fn(width);
        self.0.iter().try_for_each(|row| {
            let cells: Vec<_> =
                row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
            writeln!(f, "{}", cells.join("  ").trim_end())
        })
    }
}

/// Text that cannot steer a terminal, though users have chosen names in it. JSON stays valid.
pub fn printable(text: &str) -> String {
    escaped(text, &['\n', '\t'])
}

/// The same, for text that must not begin another line.
pub fn one_line(text: &str) -> String {
    escaped(text, &[])
}

fn escaped(text: &str, allowed: &[char]) -> String {
    let shown = |it: char| match it.is_control() && !allowed.contains(&it) {
        true => format!("\\u{:04x}", u32::from(it)),
        false => it.into(),
    };
    text.chars().map(shown).collect()
}

/// A number with commas between its thousands.
pub fn count(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", count(thousands), number % 1000),
    }
}

/// A length of time, in whichever unit suits it.
pub fn span(seconds: f64) -> String {
    match seconds {
        ..0.01 => format!("{:.1} ms", seconds * 1e3),
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..10.0 => format!("{seconds:.1} s"),
        ..120.0 => format!("{seconds:.0} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}
