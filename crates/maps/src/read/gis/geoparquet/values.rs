//! Parquet's values by their logical types. The library's rows know only the older, converted ones.

use crate::read::gis::attributes::Fields;
use crate::read::gis::dataset::UNREADABLE;
use bigdecimal::BigDecimal;
use bigdecimal::num_bigint::BigInt;
use parquet::basic::{ConvertedType, LogicalType, Repetition, TimeUnit};
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value;
use std::ops::RangeInclusive;

/// The years 1 to 9999, from 1970. A database's `infinity` lies beyond them, and beyond what the library can print.
const DAYS: RangeInclusive<i64> = -719_162..=2_932_896;
const MILLISECONDS_PER_DAY: i64 = 86_400_000;

/// The library panics at an interval.
pub fn is_readable(column: &Type) -> bool {
    column.get_basic_info().converted_type() != ConvertedType::INTERVAL
        && members(column).iter().all(|own| is_readable(own))
}

pub fn logical(column: &Type) -> Option<&LogicalType> {
    column.get_basic_info().logical_type_ref()
}

fn members(column: &Type) -> &[std::sync::Arc<Type>] {
    if column.is_group() { column.get_fields() } else { &[] }
}

pub fn set(fields: &mut Fields, column: &Type, value: &Field) {
    match value {
        Field::Str(text) => fields.set(column.name(), text),
        Field::Float(number) => fields.set(column.name(), number),
        Field::Decimal(_) => {
            fields.set_number(column.name(), json(column, value).as_str().unwrap_or_default())
        }
        _ => fields.set(column.name(), json(column, value)),
    }
}

fn json(column: &Type, value: &Field) -> Value {
    let moment = |milliseconds: i64| {
        let [first, last] = [DAYS.start(), DAYS.end()].map(|own| own * MILLISECONDS_PER_DAY);
        Field::TimestampMillis(milliseconds.clamp(first, last)).to_json_value()
    };
    let per_millisecond = |unit: &TimeUnit| match unit {
        TimeUnit::MILLIS => 1,
        TimeUnit::MICROS => 1000,
        TimeUnit::NANOS => 1_000_000,
    };
    let member =
        |within: &Type, place: usize, own| json(members(within).get(place).map_or(within, |own| own), own);
    match (value, logical(column)) {
        (&Field::Long(count), Some(LogicalType::Timestamp(own))) => {
            moment(count.div_euclid(per_millisecond(&own.unit)))
        }
        (&Field::Long(count), Some(LogicalType::Time(own))) => {
            Field::TimeMillis((count / per_millisecond(&own.unit)) as i32).to_json_value()
        }
        (&Field::TimestampMillis(count), _) => moment(count),
        (&Field::TimestampMicros(count), _) => moment(count.div_euclid(1000)),
        (&Field::Date(day), _) => {
            Field::Date(i64::from(day).clamp(*DAYS.start(), *DAYS.end()) as i32).to_json_value()
        }
        // Its column's places say nothing of it: 1.000 is the id 1, and a yes.
        (Field::Decimal(own), _) => {
            BigDecimal::new(BigInt::from_signed_bytes_be(own.data()), own.scale().into())
                .normalized()
                .to_plain_string()
                .into()
        }
        (Field::Bytes(own), Some(LogicalType::Uuid)) if own.len() == 16 => {
            [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex::encode(&own.data()[part])).join("-").into()
        }
        (Field::Bytes(own), _) => own.as_utf8().unwrap_or(UNREADABLE).into(),
        (Field::Group(_), Some(LogicalType::Variant(_))) => UNREADABLE.into(),
        (Field::Group(row), _) => {
            let all = row.get_column_iter().zip(0..);
            record(all.map(|((name, own), place)| (name.clone(), member(column, place, own))))
        }
        (Field::ListInternal(list), _) => {
            list.elements().iter().map(|own| json(element(column), own)).collect()
        }
        (Field::MapInternal(map), _) => {
            let pair = members(column).first().map_or(column, |own| own);
            let name = |key: Value| key.as_str().map_or_else(|| key.to_string(), str::to_owned);
            record(map.entries().iter().map(|(key, own)| (name(member(pair, 0, key)), member(pair, 1, own))))
        }
        _ => value.to_json_value(),
    }
}

/// A record has every member that any row has.
fn record(members: impl Iterator<Item = (String, Value)>) -> Value {
    members.filter(|own| !own.1.is_null()).collect()
}

/// Older writers leave out one or both of the groups round it.
fn element(list: &Type) -> &Type {
    let is_repeated = |own: &Type| own.get_basic_info().repetition() == Repetition::REPEATED;
    match members(list) {
        [repeated] if is_repeated(repeated) => match members(repeated) {
            [only] if repeated.name() != "array" && !repeated.name().ends_with("_tuple") => only,
            _ => repeated,
        },
        _ => list,
    }
}
