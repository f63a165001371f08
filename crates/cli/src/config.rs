//! The configuration file. Each key is a flag's name, and its value becomes that flag's default.
//!
//! So a flag or its environment variable overrides the file, and a new flag needs no code here.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use clap::{Arg, ArgAction, Command};
use toml::{Spanned, Value};

/// Each section, and the commands that it is for. A later section overrides an earlier one.
const SECTIONS: [(&str, &[&str]); 4] =
    [("node", &["master", "agent"]), ("master", &["master"]), ("agent", &["agent"]), ("launch", &["launch"])];
/// The masters' settings that a launcher acts on too, and passes to them as flags.
const ALSO_FOR_LAUNCH: [&str; 2] = ["store", "shard-grace"];
pub const VARIABLE: &str = "STEPWISE_CONFIG";

type Section = BTreeMap<Spanned<String>, Value>;

/// Gives `--config` to the commands that take it, and applies the file that `arguments` name, if any.
pub fn configure(mut program: Command, arguments: &[OsString]) -> anyhow::Result<Command> {
    let commands = || SECTIONS.iter().filter(|(name, _)| *name != "node").map(|(name, _)| *name);
    for name in commands() {
        let help = format!("A TOML file whose [{name}] section gives defaults for these flags");
        let flag = Arg::new("config").long("config").value_name("FILE").env(VARIABLE).help(help);
        program = program.mut_subcommand(name, |command| command.arg(flag.help_heading(None)));
    }
    let is_configured = arguments.get(1).is_some_and(|first| commands().any(|name| first == name));
    match named_in(arguments).filter(|_| is_configured) {
        Some(path) => apply(program, &path),
        None => Ok(program),
    }
}

/// The file that these arguments, or else the environment, name. It is needed before they can be parsed.
pub fn named_in(arguments: &[OsString]) -> Option<PathBuf> {
    let mut flags = arguments.iter().take_while(|argument| *argument != "--");
    while let Some(flag) = flags.next() {
        if flag == "--config" {
            return flags.next().map(PathBuf::from);
        } else if let Some(path) = flag.to_str().and_then(|flag| flag.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    std::env::var_os(VARIABLE).filter(|path| !path.is_empty()).map(PathBuf::from)
}

/// Checks the whole file, not only the part in use, so that every node finds the same mistakes in it.
pub fn apply(mut program: Command, path: &Path) -> anyhow::Result<Command> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let blame = |offset: usize, problem: &str| {
        let number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(number).unwrap_or_default().trim();
        anyhow!("{}:{}: {problem}\n    {line}", path.display(), number + 1)
    };
    let mut file: BTreeMap<Spanned<String>, Section> = toml::from_str(&text).map_err(|error| {
        let problem = error.message().replace("expected a map", "expected a section such as [master]");
        blame(error.span().map_or(0, |span| span.start), &problem)
    })?;
    for (section, commands) in SECTIONS {
        for (key, value) in file.remove(section).unwrap_or_default() {
            let is_shared =
                section == "master" && ALSO_FOR_LAUNCH.contains(&&*key.get_ref().replace('_', "-"));
            let launch = is_shared.then_some(&"launch");
            for command in commands.iter().chain(launch) {
                program = set_default(program, command, key.get_ref(), &value)
                    .map_err(|problem| blame(key.span().start, &problem))?;
            }
        }
    }
    match file.keys().next() {
        Some(unknown) => {
            let known = SECTIONS.map(|(name, _)| name).join(", ");
            Err(blame(unknown.span().start, &format!("there is no such section, only {known}")))
        }
        None => Ok(program),
    }
}

fn set_default(program: Command, name: &str, key: &str, value: &Value) -> Result<Command, String> {
    let command = program.find_subcommand(name).expect("every section is for commands that exist");
    let flags = || command.get_arguments().filter(|flag| !flag.is_hide_set() && flag.get_id() != "config");
    let flag = flags().find(|flag| flag.get_long() == Some(&key.replace('_', "-"))).ok_or_else(|| {
        let known: Vec<_> = flags().filter_map(Arg::get_long).collect();
        format!("`stepwise {name}` has no setting '{key}', only {}", known.join(", "))
    })?;
    let is_switch = matches!(flag.get_action(), ArgAction::SetTrue);
    let texts = match value {
        Value::Boolean(on) if is_switch => vec![on.to_string()],
        _ if is_switch => return Err(format!("'{key}' must be true or false")),
        Value::Array(values) if matches!(flag.get_action(), ArgAction::Append) => {
            values.iter().map(|value| checked(flag, key, value)).collect::<Result<_, _>>()?
        }
        value => vec![checked(flag, key, value)?],
    };
    let id = flag.get_id().clone();
    let change = |flag: Arg| {
        let required = flag.is_required_set() && texts.is_empty();
        let flag = flag.required(required);
        let flag = flag.default_values(texts.into_iter().map(|text| &*text.leak()));
        match is_switch {
            // So that `--spare=false` can override the file.
            true => {
                flag.action(ArgAction::Set).num_args(0..=1).require_equals(true).default_missing_value("true")
            }
            false => flag,
        }
    };
    Ok(program.mut_subcommand(name, |command| command.mut_arg(id, change)))
}

/// A value as it would be typed, once the flag's own parser has accepted it.
fn checked(flag: &Arg, key: &str, value: &Value) -> Result<String, String> {
    let text = match value {
        Value::String(text) => text.clone(),
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        other => return Err(format!("'{key}' cannot be of type {}", other.type_str())),
    };
    let trial = Arg::new("value").long("value").value_parser(flag.get_value_parser().clone());
    let trial = Command::new("trial").arg(trial.value_delimiter(flag.get_value_delimiter()));
    match trial.try_get_matches_from(["trial", &format!("--value={text}")]) {
        Ok(_) => Ok(text),
        Err(error) => {
            let reason =
                std::error::Error::source(&error).map_or(error.kind().to_string(), ToString::to_string);
            Err(format!("'{key}' cannot be '{text}': {reason}"))
        }
    }
}
