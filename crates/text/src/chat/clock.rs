//! The time that a chat template prints. It is part of the prompt, so all nodes must agree on it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use jiff::civil::Date;
use jiff::{Error, Timestamp, ZonedDateTime};
use minijinja::{ErrorKind, Value};
use serde::Serialize;

const DEFAULT_TIME_ZONE: &str = "UTC";

#[derive(Clone, Debug, Default, Serialize)]
pub struct TemplateClock {
    /// An IANA name. `None` is UTC, whatever the machine's own zone.
    time_zone: Option<String>,
    /// Templates see the start of this day, so that cached prompts outlive midnight.
    fixed_date: Option<String>,
}

impl TemplateClock {
    /// Returns a message that names the invalid setting.
    pub fn new(time_zone: Option<&str>, fixed_date: Option<&str>) -> Result<Self, String> {
        let [time_zone, fixed_date] = [time_zone, fixed_date].map(|text| text.map(|text| text.trim().to_owned()));
        let clock = Self { time_zone, fixed_date: None };
        if clock.get_time().is_err() {
            let time_zone = clock.time_zone.unwrap_or_default();
            return Err(format!(
                "time_zone is {time_zone:?}; use a name of the IANA database, such as \"Europe/Berlin\""
            ));
        }
        let clock = Self { fixed_date, ..clock };
        match clock.get_time() {
            Ok(_) => Ok(clock),
            Err(_) => {
                Err(format!("template_date is {:?}; write it as \"2027-01-31\"", clock.fixed_date.unwrap_or_default()))
            }
        }
    }

    pub(crate) fn get_time(&self) -> Result<ZonedDateTime, Error> {
        let time_zone = self.time_zone.as_deref().unwrap_or(DEFAULT_TIME_ZONE);
        match &self.fixed_date {
            Some(date) => date.parse::<Date>()?.in_tz(time_zone),
            None => Timestamp::now().in_tz(time_zone),
        }
    }
}

/// The time of all renderings of one request.
#[derive(Clone)]
pub(super) struct RequestTime {
    time: ZonedDateTime,
    printed_texts: Arc<Mutex<BTreeSet<String>>>,
}

impl RequestTime {
    pub(super) fn new(clock: &TemplateClock) -> Self {
        Self { time: clock.get_time().expect("`TemplateClock::new` has read the time"), printed_texts: Arc::default() }
    }

    /// Returns the template's function `strftime_now`.
    pub(super) fn create_function(&self) -> Value {
        let Self { time, printed_texts } = self.clone();
        Value::from_function(move |format: &str| -> Result<String, minijinja::Error> {
            let text = jiff::fmt::strtime::format(format, &time)
                .map_err(|_| minijinja::Error::new(ErrorKind::InvalidOperation, "invalid date format"))?;
            printed_texts.lock().unwrap_or_else(PoisonError::into_inner).insert(text.clone());
            Ok(text)
        })
    }

    /// Returns a hash of the results of `strftime_now`, if the template has called it.
    pub(super) fn hash_printed_texts(&self) -> Option<String> {
        let texts = self.printed_texts.lock().unwrap_or_else(PoisonError::into_inner);
        (!texts.is_empty()).then(|| blake3::hash(format!("{texts:?}").as_bytes()).to_hex()[..16].to_owned())
    }
}
