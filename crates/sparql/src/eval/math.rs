//! XPath's [trigonometric and exponential functions](https://www.w3.org/TR/xpath-functions-31/#trigonometry).
//!
//! They come from `libm` and not from the system's library, so that every node computes the same digits.

use serde::{Deserialize, Serialize};

pub(crate) const NAMESPACE: &str = "http://www.w3.org/2005/xpath-functions/math#";

/// A function in the `math:` namespace. Each takes numbers and gives a double.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Math {
    Pi,
    Exp,
    Exp10,
    Log,
    Log10,
    Pow,
    Sqrt,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    Atan,
    Atan2,
}

impl Math {
    /// The function with this local name, and how many arguments it takes.
    pub(crate) fn named(name: &str) -> Option<(Self, usize)> {
        Some(match name {
            "pi" => (Self::Pi, 0),
            "exp" => (Self::Exp, 1),
            "exp10" => (Self::Exp10, 1),
            "log" => (Self::Log, 1),
            "log10" => (Self::Log10, 1),
            "pow" => (Self::Pow, 2),
            "sqrt" => (Self::Sqrt, 1),
            "sin" => (Self::Sin, 1),
            "cos" => (Self::Cos, 1),
            "tan" => (Self::Tan, 1),
            "asin" => (Self::Asin, 1),
            "acos" => (Self::Acos, 1),
            "atan" => (Self::Atan, 1),
            "atan2" => (Self::Atan2, 2),
            _ => return None,
        })
    }

    pub(super) fn apply(self, arguments: &[f64]) -> Option<f64> {
        Some(match (self, arguments) {
            (Self::Pi, []) => std::f64::consts::PI,
            (Self::Exp, &[x]) => libm::exp(x),
            (Self::Exp10, &[x]) => libm::pow(10.0, x),
            (Self::Log, &[x]) => libm::log(x),
            (Self::Log10, &[x]) => libm::log10(x),
            (Self::Pow, &[x, y]) => libm::pow(x, y),
            (Self::Sqrt, &[x]) => libm::sqrt(x),
            (Self::Sin, &[x]) => libm::sin(x),
            (Self::Cos, &[x]) => libm::cos(x),
            (Self::Tan, &[x]) => libm::tan(x),
            (Self::Asin, &[x]) => libm::asin(x),
            (Self::Acos, &[x]) => libm::acos(x),
            (Self::Atan, &[x]) => libm::atan(x),
            (Self::Atan2, &[y, x]) => libm::atan2(y, x),
            _ => return None,
        })
    }
}
